# Release 0.4.0 recorded a run whose file it could not write

- **Found by:** The tester of receipts, a model.
- **Symptom:** On a batch that [excludes that release](old-client-repeat-omits-payment.md), its CSV export recorded a run and then failed. The jobs were `exported` without a file.
- **Cause:** Without bank details, it first reads the row that excludes it after it has recorded the run.
- **Fix:** Under protocol version 5, the ledger refuses `RecordPaymentRun` on a batch with that row. The refusal is `OutOfRange`, which that release can decode.
- **Cost:** One more read for each such action.
- **Limit:** The row is written by the check of the new client's run. An old client's run that precedes it is [still accepted](old-client-run-precedes-exclusion.md), and a new client must write its file.
- **Test:** `release_0_4_0_cannot_record_a_run_of_a_batch_that_excludes_it`.
