# An export missed a limit that an unexported batch had raised

- **Found by:** The model that wrote the balance.
- **Symptom:** It withheld the raised part with status 0.
- **Cause:** It found limits through the index of payments.
- **Fix:** It reads the current limit of the [policy's account](../policy-account.md) from the later batches.
- **Cost:** An export with a cut job reads the jobs of later batches, from the newest back to one that sets the limit.
- **Test:** `a_limit_that_an_unexported_batch_has_raised_keeps_the_export_partial`, and the payment model.
