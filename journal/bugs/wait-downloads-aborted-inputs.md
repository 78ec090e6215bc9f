# `batch wait` downloaded the inputs of aborted jobs (open before version 5)

**Found by** the tester of histories, a model.

**Symptom.** For 200 aborted jobs of 20 KB at 1 Mbit/s, `batch wait --timeout 20` failed.

**Cause.** An aborted job may be a placeholder, which only its specification showed.

**Fix.** A job with a row in `JobHeaders` has a large input, so it is none. Jobs from before version 5 have no such rows. `JobNames` cannot replace them: a placeholder's name has the digest that the cancellation overwrites.

**Cost.** One more read.

**Test.** `a_wait_downloads_no_large_input`. `a_wait_downloads_no_large_input_of_an_aborted_job_of_version_4` is expected to fail.
