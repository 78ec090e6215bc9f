# `batch run-local` contradicted a right payout of an earlier machine version

**Found by** a model that tested upgrades.

**Symptom.** The guide and the dashboard advised it for unverified jobs, and it gave 100.00 for a job of machine 4 that pays 500.00.

**Cause.** It has no ledger, and always runs the newest machine.

**Fix.** Both advise `evidence rerun`, which takes the version from the batch. `run-local` says what it predicts.

**Test.** `a_chain_of_release_0_6_0_continues_and_repeats_its_payment_files`.
