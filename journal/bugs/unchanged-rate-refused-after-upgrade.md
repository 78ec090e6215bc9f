# A refused rate advised a second batch

**Found by** the tester of replays, a model.

**Symptom.** A submission with `--rate` was interrupted under protocol version 3. After the upgrade, its repeat was refused with the advice to choose another batch id, which would run 8,072 saved jobs twice.

**Cause.** Version 3 records no rate, so the missing jobs can get only the default. The error ignored what the batch already holds.

**Fix.** The error advises omitting the option, and names the saved jobs and the escrow. Accepting the command would ignore the rate in silence again.

**Open.** That repeat needs a changed command. The ledger cannot tell it from one with a new rate, unless the first attempt records its rate in a named transfer, which is untried.
`an_interrupted_submission_of_version_3_accepts_its_own_rate_after_the_activation` is expected to fail.

**Failed attempt.** Accepting any rate with a warning. A changed rate then passed too, which brought back [the worse bug](resumed-submission-ignores-rate.md).

**Test.** `the_missing_jobs_of_a_version_3_batch_accept_only_the_default_rate`.
