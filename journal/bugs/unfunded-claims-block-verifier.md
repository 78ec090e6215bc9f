# A job whose bond the verifier could not fund stopped the owner's later batches

**Found by** the reviewer of the code, a model.

**Symptom.** An owner that verified itself submitted two batches. The second escrow left less than a bond of the first, and neither settled.

**Cause.** The watcher's executed jobs kept their slots while their claims lacked funds, and returned to the front of the queue.

**Fix.** A confirmation no longer waits for funds: see [two-verifiers-bond-deadlock](two-verifiers-bond-deadlock.md). If the job needs a
challenge, its lease expires once. The job then goes behind the owner's others until the bond is there.

**Rejected.**

- Refusing the second submission. The funds suffice, because its escrow returns.
- Releasing the slot in the worker. The job would be late, return to the front and be executed again, without end.
- Moving every job with an expired lease to the back. After a watcher's restart, an honest job could wait there until its verification deadline.

**Cost.** Each false claim that the verifier cannot fund still holds a slot: see [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md).

**Tests.** `waiting_jobs::a_verifier_without_one_batchs_bond_verifies_both_batches` and
`a_challenge_that_the_verifier_cannot_fund_holds_its_watcher_for_one_lease`.
