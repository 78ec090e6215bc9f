# Release 0.4.0 can record a run before a pending check excludes it

Open. No fix was tried.

- **Found by:** The model that fixed [old-client-records-unreadable-run](old-client-records-unreadable-run.md), as that fix's limit.
- **Symptom:** In the ledger's tests, a new client records a run with a tagged payout, and a `RecordPaymentRun` follows before that run's check.
  Both runs are published, and the batch has the row that release 0.4.0 cannot decode. That release then cannot write its run's file, so
  its jobs are `exported` without one until a new client repeats the run id. The race was not reproduced with real clients.
- **Cause:** `plan_payment_run` refuses the old action only if the row exists. The check writes it at the end of the run's block, or later.
- **Test:** `release_0_4_0_cannot_record_a_run_while_the_check_that_excludes_it_is_pending` is expected to fail.
