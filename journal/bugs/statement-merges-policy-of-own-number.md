# A beneficiary's statement had another beneficiary's payments

- **Found by:** A model that tested the clients.
- **Symptom:** `policy show 17` had 300.00 for a beneficiary with 100.00, whose shared policy is also 17.
- **Cause:** The reference was ambiguous only if a job matched by its beneficiary alone.
- **Fix:** Any job of that beneficiary counts.
- **Test:** `a_beneficiary_that_shares_the_policy_of_its_own_id_is_an_ambiguous_reference`.
