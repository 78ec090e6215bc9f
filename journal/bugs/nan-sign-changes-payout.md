# The sign of a NaN changed a payout

- **Found by:** The tester of models, a model.
- **Symptom:** `sign(0.5, 0/0)` paid 250,000.00 for 0.00.
- **Cause:** An invalid operation gives a negative NaN on x86-64, and a positive one on RISC-V.
- **Fix:** `sign` and `copysign` fail the job if they give a number the sign of a NaN.
- **Open:** `signbit` compiles to integer instructions, as does storing a NaN's bits. Treating every NaN as negative would be wrong for
  those from the input, whose sign x86-64 propagates.
- **Cost:** 4 instructions per copied sign, and [fortran-masked-nan-fails](fortran-masked-nan-fails.md) applies to it too.
- **Tests:** `invalid_arithmetic_fails_a_c_model`, `invalid_arithmetic_fails_a_fortran_model` and, expected to fail, `signbit_of_a_computed_nan_is_set_or_fails`.
