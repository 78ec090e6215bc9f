# A key that was paid under two policies could not be corrected

- **Found by:** The payment model, at seed 4081.
- **Symptom:** After a declaration had joined two events, each correction was told to take the other payment's policy.
- **Cause:** The advice assumed that all payments of a key have one policy.
- **Fix:** The question `MixedPolicies` advises the owner to recover one payment, or to hold the job.
- **Test:** `a_correction_of_payments_under_two_policies_stops_until_the_other_is_recovered`.
