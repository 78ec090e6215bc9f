# The recorded payout unit bound neither the next run nor evidence

- **Found by:** The tester of the payment fixes, a model.
- **Symptom:** A batch's second run took the other unit, and paid 57343 JPY instead of 573. `evidence verify` accepted a file whose unit was replaced.
- **Cause:** The unit belongs to the batch's program, but its record was keyed by the run. A bundle lacked the record.
- **Fix:** The record is keyed by the batch, and checked before a run is recorded. A bundle of such a chain proves it.
- **Cost:** One proof per revision of the unit. See also [evidence-ignores-run-unit](evidence-ignores-run-unit.md).
- **Tests:** `the_recorded_payout_unit_binds_every_run_of_its_batch`, `evidence_takes_only_the_latest_payout_unit`.
