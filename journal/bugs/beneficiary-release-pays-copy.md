# The release of a changed beneficiary paid a copy of another event

- **Found by:** A model that tested the new payment code.
- **Symptom:** A paid night's file, submitted under another paid event, was paid again after the advised `--all-ambiguous`.
- **Cause:** A payment to any beneficiary of the key disabled the search for equal jobs.
- **Fix:** Only a payment to the job's own beneficiary does.
- **Test:** `the_release_of_a_changed_beneficiary_pays_no_copy_of_another_event`.
