# With an external signer, large writes expired before they were sent

**Found by** the models that tested limits and payments. At 0.3 s per signature, 40,000 jobs of differing lengths were never submitted, and a large abort or run failed at each repetition.

**Cause.** All transactions got their expiry from one old height, and a group was sent only after its last signature. Each long job also cost two signatures, 25,000 for 400,000 jobs.

**Fix.** The holder of the signing lock reads the height, signs one transaction and sends it. With an external signer only the 128 longest jobs go first, besides the urgent ones.
The first failure stops the others, because a token counts wrong PINs.

**Cost.** One read per signature. Two concurrent submissions, only one of which has an external signer, cut the batch differently, so one may have to be repeated.
An export whose signer fails [starts its run again](failed-signer-restarts-run.md).

**Measured** with 400,000 jobs, of which 4% are long, and a signer of 0.3 s: the submission took 1,000 signatures and 334 s, its abort 782 and 254 s, and a whole `settle` 1,625 and 716 s.

**Tests.** `each_transaction_of_a_slow_signer_is_sent_before_it_expires`, `a_signer_that_fails_runs_once`, and the count in `batch/order.rs`.
