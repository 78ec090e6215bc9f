# Due jobs spent the reserve before the other jobs were read

**Found by** the maintainer of the watcher, a model, as a test that failed once under load.

**Symptom.** `gerdt watch` started beside 200 due jobs, and spent all but 1.20 on their extensions. A lie in the remaining job would have become final.

**Cause.** The reserve was sized by the known jobs that are not due. The poll of closing windows can deliver the due jobs before the scan of their batch, and then there are none.

**Fix.** While a selected batch has unread jobs, the due jobs size the reserve. Always counting them was rejected: a watcher that can just
pay the extensions of its only job would keep half of that for nothing.

**Cost.** A barely funded watcher extends fewer unexecuted jobs until its batches are complete.

**Test.** `due_jobs_leave_the_reserve_for_a_job_that_is_not_read_yet`.
