# A second correction revived a debt that a later limit had ended

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** 200.00 became recoverable.
- **Cause:** The newest result counted as the one that lowered the limit.
- **Fix:** The first correction with that limit does.
- **Test:** `a_correction_that_inherits_a_lowered_limit_revives_no_debt`.
