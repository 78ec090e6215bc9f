# `batch run-local` could not reproduce a batch of machine version 2

**Found by** a tester's lead, a model.

**Symptom.** The check that the manual prescribes for an unverified job could give another payout than the chain's correct one. No release has it.

**Cause.** The command always loaded programs for the latest version.

**Fix.** It takes `--machine-version`, like `batch submit`. It has no network, so it cannot read the batch's. The manual first prescribes
`evidence rerun`, which does. The sample still runs on version 3, so a payout from absent bytes is refused and not confirmed.

**Cost.** `execute_jobs_with_data` takes the version.

**Test.** `run_local_reproduces_a_batch_of_either_machine_version`.
