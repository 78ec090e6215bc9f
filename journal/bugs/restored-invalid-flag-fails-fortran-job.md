# Restoring the flag of a saturating conversion failed the job as a NaN

**Found by** a model that tested machine 5, in a procedure that uses `ieee_arithmetic`.

**Cause.** That procedure's exit restores the flags with `csrs`, which is also how 128-bit arithmetic reports a NaN. So do `feupdateenv` and `fesetexceptflag`.

**Fix.** The SDK wraps all three, and restores the invalid flag with a write.

**Limit.** A build without this SDK fails visibly, and needs `--handles-nans`. Machine 4 passed it if the flag was set before the call, which is the very rule that
hid a real NaN in `set-invalid-flag-hides-long-double-nan`. The instruction and the flags are the same in both cases.

**Test.** `a_saturating_conversion_beside_ieee_arithmetic_is_no_nan`, `a_model_restores_the_flag_of_a_saturating_conversion`.
