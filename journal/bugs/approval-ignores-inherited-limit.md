# An approver ignored the limit that a later run had inherited

- **Found by:** A model that tested the new payment code.
- **Symptom:** With 190.00 instructed under a raised limit of 500.00, a run was refused as beyond its limit.
- **Cause:** The approver read the limits of later payments from their own rows, and a correction had no policy columns. No release had this bug.
- **Fix:** It reads the event of such a payment, and takes the inherited limit. It does so only if a total exceeds the run's own limit.
- **Test:** `an_approval_counts_the_higher_limit_that_a_later_run_inherits`.
