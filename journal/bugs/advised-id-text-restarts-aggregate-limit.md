# An error's advice restarted a policy's aggregate limit

- **Found by:** A model that tested the new rules for jobs files.
- **Symptom:** Release 0.6.0 recorded the pandas period 2027 as `57`. The new error said `store it as text`, and with `2027` the policy was paid its limit again.
- **Cause:** The advice for a refused cell was the same for an input and for a key on the ledger.
- **Fix:** For a job id, beneficiary, payer, policy id or period, the error names the text that earlier releases recorded, and says to keep it if they have paid or limited the id.
- **Limit:** The reader does not see the ledger, so a user who respells the id regardless still gets a new key, as after any renaming.
- **Test:** `the_error_for_an_id_names_the_text_that_earlier_releases_recorded`.
