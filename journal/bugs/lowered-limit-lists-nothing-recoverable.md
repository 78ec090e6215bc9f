# A correction of an aggregate limit left its excess unlisted

- **Found by:** A model that tested the clients.
- **Symptom:** 900.00 stayed paid under a limit that was corrected from 6000.00 to 600.00, and the correction was a `duplicate`.
- **Cause:** Only the planning of a run compared a total with a limit.
- **Fix:** The [policy's account](../policy-account.md) measures the job's payments again. The correction is `overpaid`.
- **Test:** `a_correction_that_lowers_a_limit_makes_the_excess_recoverable`, and the payment model.
