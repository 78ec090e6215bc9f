# A faulty leader could propose a block of any cost

**Found by** the tester of consensus, a model, by reading.

**Symptom.** Validators voted for a block with an estimate of many seconds, although its signer had no funds.

**Cause.** Only the selection used the estimates, and a transaction that is invalid on the parent's state pays nothing.

**Fix.** Since protocol version 5, voters [limit](../../docs/design/consensus.md#views-and-blocks) the part of the estimates that needs no state.
[The other part](refused-claims-slow-blocks.md) is open.

**Cost.** A release that doubles an estimate needs a protocol version, or its voters could refuse an earlier release's full blocks.

**Test.** `since_version_5_a_block_beyond_the_cost_limit_gets_no_vote`.
