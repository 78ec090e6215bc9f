# An abort made a paid correction replace another beneficiary

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** Aborting the superseded batch of an added beneficiary listed the first one's 100.00 as recoverable.
- **Cause:** Only that batch said that the beneficiary was added.
- **Fix:** The correction's first payment records it, as an additional one.
- **Cost:** An exporter of 0.6.0 would pay the rest of such a correction in full, as it does after any added beneficiary.
- **Test:** `an_added_beneficiary_stays_one_after_an_early_export_or_an_abort`.
