# Leaders checked any number of invalid pending transactions

**Found by** the tester of consensus, a model.

**Symptom.** 119 declarations invalidated 30,463 pending ones, which paid nothing. The next 9 blocks took 51 s.

**Cause.** The budgets of the selection and the revalidation counted only valid transactions.

**Fix.** Each pass over a lane has a [budget for refusals](../../docs/design/mempool.md#admission) of transactions without a job. The check
of the whole pool after a validator change, an activation or a state sync has the same limit.

**Rejected.** Counting estimates: five invalid one-byte uploads would spend the budget. Ending the selection at the budget: 64
accounts could close the lane. Eviction from the `claim` lane: a loss holds its watermark for 6 s.

**Cost.** The account of such a flood waits about 8 blocks, and must repeat its valid `general` transactions whose rows have changed.
That lane resyncs after the eviction. A flood from many accounts puts invalid transactions in their lane's reserved space.

**Test.** `crates/validator/src/mempool/tests/refusals.rs`.
