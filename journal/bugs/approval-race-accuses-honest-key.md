# `payment approve` called an honest run forged

**Found by** a model that tested payments.

**Symptom.** An approver that polled while the night settled was told to revoke the nightly key.

**Cause.** It read the jobs before the log, so a run could have jobs that it knew as unsettled.

**Fix.** It reads the log first, like the export.

**Test.** `an_approver_that_reads_while_the_night_settles_accuses_no_key`.
