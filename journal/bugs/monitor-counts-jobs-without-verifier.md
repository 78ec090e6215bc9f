# Jobs without a verifier counted as awaiting one

**Found by** a model that tested the operator's tools.

**How it showed.** `gerdt_batch_unchecked_jobs` counted the claimed jobs of a `--no-verifier` batch, so a long window could raise
`GerdtVerifierBehind`.

**Cause.** Such a job never has a `checked_height`.

**Fix.** The gauge counts only jobs of batches with a verifier.

**Cost.** None.

**Test.** `a_job_without_a_verifier_does_not_await_one`.
