# The dashboard said `blocked` for a verifier that had claimed every job

**Found by** the tester of the operator's tools, a model. One of two verifiers had finished and stopped its watcher. The job then settled unaided.

**Cause.** `fetch_shortages` tested every verifier while any job lacked `checked_height`, which only the last verifier's claim sets.

**Fix.** A verifier's watchers and funds count only for the jobs that it has not claimed.

**Cost.** While one of several verifiers lacks watchers or funds, each refresh also reads the batch's claims.

**Test.** `verifiers::a_verifier_that_has_claimed_every_job_needs_no_watcher`.
