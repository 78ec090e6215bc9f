# The sample accepted a job whose outcome depends on a NaN's sign

- **Found by:** The tester of frames, a model. A remainder of [nan-bits-differ](nan-bits-differ.md).
- **Symptom:** A model that later calls `feclearexcept` paid 0.00 for the native 9,000.00. Another paid 9,000.00 where its native build exits with 1.
- **Cause:** The sample read only the final `fcsr`, and took a failed second run for an equal one.
- **Fix:** It collects `fcsr` after every step, and a trap in the second run is a difference. Reaching a step limit there is none, because x86-64 has no such limit.
- **Cost:** One load per sampled step.
- **Test:** `a_payout_that_depends_on_the_sign_of_a_computed_nan_is_refused`.
