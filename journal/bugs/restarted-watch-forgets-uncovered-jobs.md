# A restarted `gerdt watch` forgot that jobs had settled uncovered

**Found by** a model that checked client histories.

**Symptom.** After a restart, the same batches gave exit status 0 instead of 3.

**Cause.** Coverage was only in memory.

**Fix.** Each change of a job's coverage appends a line to its batch's file of verdicts. A settled job counts by its last line, so one that settles
between two processes counts too. Earlier releases ignore those lines.

**Test.** `a_job_that_settles_uncovered_is_counted_after_a_restart`.
