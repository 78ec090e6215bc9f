# Evidence accepted two files for one run

- **Found by:** The tester of corrections, a model.
- **Symptom:** A yen run recorded the unit `minor` (57343), but `evidence verify` without `--payout-unit` also accepted its unconverted file (573.43).
- **Cause:** Only the command compared the units, and only with the option. Python never did.
- **Fix:** Reconciliation compares the unit of each file's run, or its absence.
- **Cost:** Python's `verify_evidence` takes no unit, so it refers such a run to the command.
- **Test:** `evidence_refuses_the_unconverted_file_of_a_run_that_records_a_unit`.
