# An export applied a correction that another batch held

- **Found by:** A model that tested the new payment code.
- **Symptom:** A held job of 900.00 was corrected to 0.00. After the correction's export and abort, the released original paid nothing, with status 0.
- **Cause:** `has_observed` checked only the job's own hold at the run. No release had this bug.
- **Fix:** It checks every hold of the key as of that run. Such a correction needs no empty run either.
- **Test:** `an_export_applies_no_correction_that_is_held_through_another_batch`.
