# The placeholders of a cancellation counted as jobs

**Found by** the tester of clients' requests, a model.

**Symptom.** With one job and two placeholders, a repeated `batch cancel`, `batch wait` and `batch abort` reported three jobs, two of them failed.

**Cause.** The cancellation recognized placeholders by a digest that it replaces. The other commands did not look for them.

**Fix.** All three, and Python, use `is_placeholder`.

**Cost.** They read the specifications of jobs that ran for at most one step.

**Test.** `aborted_and_cancelled_batches_are_incomplete`.
