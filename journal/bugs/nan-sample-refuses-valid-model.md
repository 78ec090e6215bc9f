# The sample refused a model whose payout is the native one

- **Found by:** The tester of frames, a model. A regression of [nan-bits-differ](nan-bits-differ.md).
- **Symptom:** `batch submit` refused a model that tests convergence with `memcmp` on a grid with one cell of `0.0 / 0`, and one that pays by the sign bit of `acos(2)`.
- **Cause:** The second run negated a new NaN, but the next operation made it positive, which neither processor does.
- **Fix:** A result gets the sign of its first operand that is a NaN, as on x86-64.
- **`acos(2)` stays refused:** Its payout has no single native value. With glibc 2.36 on x86-64, `acos(2)`, `asin(2)` and `log10(-2)` are `nan` in a dynamic executable
  and `-nan` in a static one. The model pays 9,000.00 in the first and 0.00 in the second.
- **Cost:** None.
- **Test:** `a_model_may_compare_the_bits_of_a_nan_before_and_after_arithmetic`.
