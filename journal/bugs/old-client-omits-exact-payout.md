# A run of release 0.4.0 omitted a payout of 2^31 - 1

- **Found by:** The tester of operators' tools, a model.
- **Symptom:** The ledger counted a job of 21,474,836.47 as exported, the old client's file lacked it, and no later run paid it.
- **Cause:** Release 0.4.0 takes the [tagged payout](payout-conversions.md) of machine version 3 for an invalid one.
- **Fix:** The check of such a run moves the job's payable height past the run, so the next run of a new client pays it.
- **Elsewhere:** `--payout-unit` converted the payout with its tag, and so paid the job's limit.
- **Tests:** `a_run_of_release_0_4_0_leaves_a_tagged_payout_to_the_next_run`, `payouts_are_rounded_to_the_minor_unit_and_capped_at_the_limit`.
