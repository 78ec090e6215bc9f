# A correction withdrew another beneficiary's released payout

- **Found by:** A model that tested the clients.
- **Symptom:** After a correction of the first beneficiary, the added one got nothing, with status 0.
- **Cause:** A beneficiary counted as added only from its payment on.
- **Fix:** It counts from its release on.
- **Test:** `a_correction_of_the_first_beneficiary_leaves_a_released_one_payable`.
