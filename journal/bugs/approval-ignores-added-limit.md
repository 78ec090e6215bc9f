# An approver accepted a run that a correction had given a limit

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** 900.00 were approved after a correction had added a limit of 600.00.
- **Cause:** The check needed a policy in the run's own job.
- **Fix:** Such a run is refused, and the correction's run pays under the limit. A payment that was sent without a policy still counts towards none.
- **Test:** `an_approval_fails_once_a_correction_has_added_a_limit`.
