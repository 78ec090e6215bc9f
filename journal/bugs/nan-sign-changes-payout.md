# The sign of a NaN changed a payout

- **Found by:** The tester of models, a model.
- **Symptom:** `sign(0.5, 0/0)` paid 250,000.00 for 0.00.
- **Cause:** An invalid operation gives a negative NaN on x86-64, and a positive one on RISC-V.
- **Fix:** `sign` and `copysign` fail the job if they give a number the sign of a NaN, and so does `signbit` of a NaN.
- **Open:** [nan-bits-differ](nan-bits-differ.md).
- **Cost:** 4 instructions per copied sign, 2 per `signbit`, and a model that takes the sign of a NaN from its input needs `--allow-nan`.
- **Tests:** `invalid_arithmetic_fails_a_c_model`, `invalid_arithmetic_fails_a_fortran_model` and, expected to fail, `the_sign_bit_of_a_computed_nan_is_set_in_memory`.
