# A hold and its end withdrew an added beneficiary

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** The first one's correction then superseded 200.00, with status 0.
- **Cause:** Only the latest decision counted as the answer.
- **Fix:** Any earlier release does.
- **Test:** `an_added_beneficiary_stays_one_after_a_hold_has_ended`.
