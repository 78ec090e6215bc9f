# An abort made a correction to 0.00 replace another beneficiary

- **Found by:** A model that tested the fixes of added beneficiaries.
- **Symptom:** An added beneficiary was corrected to 0.00 before its payment, and its batch was aborted. The first beneficiary's 100.00 became recoverable.
- **Cause:** The abort withdrew the release, and no payment had recorded the addition.
- **Fix:** The release stands while a correction gives that beneficiary 0.00. An abort has no height, so that also holds if the abort came first.
- **Test:** `an_added_beneficiary_that_is_corrected_to_zero_stays_one_after_an_abort`.
