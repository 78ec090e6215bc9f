# A correction of a payout reset the current limit

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** After an aborted correction of the limit, an export left 450.00 unpaid with status 0.
- **Cause:** A change of the limit was measured against the job's previous row, in the payment model too.
- **Fix:** It is measured against the limit in force.
- **Test:** `a_correction_with_the_limit_in_force_sets_none`.
