# An unchanged submission with `--rate` was refused after the upgrade

**Found by** the tester of replays, a model.

**Symptom.** A submission with `--rate` was interrupted under protocol version 3. After the upgrade, its repeat was refused with the advice to choose another batch id, which would run 8,072 saved jobs twice.

**Cause.** Version 3 records no rate. The check took that for a first attempt with the default one.

**Fix.** Every rate gives the same batch under version 3, so none conflicts with a batch from before the activation. The repeat completes it, and
warns that the missing jobs get the default rate. The error for a later batch names its saved jobs and its escrow.

**Rejected.** Recording the rate in a named transfer: it would enter the owner's statement, and released clients make none.

**Cost.** One more read. A changed rate on such a batch gets the same warning, because the ledger's state is the same.

**Tests.** `an_interrupted_submission_of_version_3_accepts_its_own_rate_after_the_activation`, `the_missing_jobs_of_a_version_3_batch_get_no_other_rate_silently`.
