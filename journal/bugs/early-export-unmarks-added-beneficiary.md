# An added beneficiary that was exported first stopped being one

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** A correction of either beneficiary then replaced the other.
- **Cause:** Its release counted only until its payment, and its payment only after another one.
- **Fix:** The release counts as of that payment.
- **Test:** `an_added_beneficiary_stays_one_after_an_early_export_or_an_abort`.
