# A job whose claims are all eliminated never ends

- **Finder:** the tester of disputes, a model.
- **Symptom:** A certificate eliminated the claims of the only executor account and of the verifier. The job stayed `queued` beside
  honest machines of both, and could not be aborted. If only the verifier's claim fell, the job settled as unverified without the wait.
- **Cause:** An account claims a job once (C4), and a job without a standing trace had no timer for its replay.
  `have_verifiers_claimed` counted an eliminated claim.
- **Fix:** From version 5, eliminating a verifier's claim or the last standing one requests the whole replay (D6). An eliminated
  claim closes no window. The activation applies both to open jobs. The fact is stored in the job, so no timer depends on the version.
- **Rejected:** A second claim of the same account. A faulty machine registers again, and would lose one bond after another.
- **Cost:** One whole replay per such job, paid from the eliminated bond. The activation scans the states of unpruned jobs once.
- **Tests:** `job_whose_claims_are_all_eliminated_is_replayed`, `eliminated_verifier_claim_does_not_close_the_window`.
