# A correction of an added beneficiary made a debtor of the first

- **Found by:** A model that tested the new payment code.
- **Symptom:** Raising the added one to 120.00 listed the first one's 100.00 as recoverable.
- **Cause:** Any newer row replaced an ordinary result.
- **Fix:** A row of an added beneficiary replaces only that one's results.
- **Test:** `a_correction_of_an_added_beneficiary_makes_no_debtor_of_the_first`, and the payment model.
