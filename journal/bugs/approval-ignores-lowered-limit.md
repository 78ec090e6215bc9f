# An approver accepted a run beyond a corrected limit

- **Found by:** A model that tested the clients.
- **Symptom:** A run of 900.00 was approved after a correction had lowered its job's limit to 600.00.
- **Cause:** The check used the limit of the run's own row.
- **Fix:** It uses that of the result in force, if that is lower.
- **Test:** `an_approval_fails_once_a_correction_has_lowered_the_limit`.
