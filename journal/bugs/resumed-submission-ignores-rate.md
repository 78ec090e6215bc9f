# A repetition ignored `--rate` if protocol version 3 had created the batch

**Found by** a model that tested migrations.

**Symptom.** After the upgrade, the missing jobs got the default rate without a message.

**Cause.** The check compared only the rates that the batch had declared, and it had none.

**Fix.** An incomplete batch without a declared rate has the default one, once the chain has rates. A complete one accepts any rate, because no job is left to get it, and an unchanged command must stay repeatable.

**Cost.** Two more reads in a repetition with `--rate`.

**Test.** `the_missing_jobs_of_a_version_3_batch_accept_only_the_default_rate`.
