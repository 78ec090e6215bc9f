# The sign of a NaN changed a payout

- **Found by:** The tester of models, a model.
- **Symptom:** `sign(0.5, 0/0)` paid 250,000.00 for 0.00.
- **Cause:** An invalid operation gives a negative NaN on x86-64, and a positive one on RISC-V.
- **Fix:** `sign` and `copysign` fail the job if they give a number the sign of a NaN, and so does `signbit` of a NaN.
- **Open, as nan-bits-differ:** a model that reads a NaN's bits through a union, `memcpy` or `transfer`. For bytes in memory, a check cannot tell that from
  copying an array with missing values. The plugin could see the bit cast of a local variable, which is untried. A negative canonical NaN would be wrong for NaNs from the input, whose sign x86-64 propagates. Propagating signs in the machine would
  match simple cases only: `1 + -x` of a computed NaN is `-nan` with gcc and `nan` with `clang -O0`, both on x86-64. It is untried, because the
  translator and its proofs rest on one canonical NaN.
- **Cost:** 4 instructions per copied sign, 2 per `signbit`, and a model that takes the sign of a NaN from its input needs `--allow-nan`.
- **Tests:** `invalid_arithmetic_fails_a_c_model`, `invalid_arithmetic_fails_a_fortran_model` and, expected to fail, `the_sign_bit_of_a_computed_nan_is_set_in_memory`.
