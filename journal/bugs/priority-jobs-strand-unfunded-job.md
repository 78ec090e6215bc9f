# Urgent jobs kept an unfunded job closed for ever

**Found by** a model that followed the leads of earlier tests.

**Symptom.** No executor could fund the largest job. It never opened to its verifier while a tiny job of priority 9 arrived every 5 s.

**Cause.** A queue had one wait, which each lease of its first job restarted.

**Fix.** Each class and priority has its own (S5).

**Cost.** Jobs that wait behind urgent ones for 88 minutes beyond their earliest close open too, and may be executed only by the verifier. Protocol version 7.

**Tests.** `urgent_jobs_keep_no_job_closed`, `a_long_queue_that_advances_opens_no_job`.
