# A run of 0.6.0 could not be repeated with its own bank details

- **Found by:** A model that tested the new rules for jobs files.
- **Symptom:** A postcode cell with the format `00000` was refused after the upgrade, and as text it no longer fitted the run. No release had this bug.
- **Cause:** The new rules for cells also ran on the bank details of recorded runs.
- **Fix:** If today's rules fail, the details are read as by 0.6.0. That reading counts only if it gives the run's recorded digests, so a new run gets today's rules.
- **Test:** `a_recorded_run_accepts_its_bank_details_whatever_rules_are_new`.
