# A declaration made a paid correction replace another beneficiary

- **Found by:** A model that tested the fixes of added beneficiaries.
- **Symptom:** A paid correction of an added beneficiary was declared again, within its event. The first beneficiary's 100.00 became recoverable.
- **Cause:** The payment's record of the addition counted only if the batch's last declaration preceded it.
- **Fix:** It counts if the batch was, or repeated, a correction of the job when it was paid.
- **Test:** `a_paid_correction_of_an_added_beneficiary_stays_one_after_a_declaration`.
