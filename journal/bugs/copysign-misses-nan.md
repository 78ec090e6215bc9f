# `copysignl` leaked the sign of a NaN

- **Found by:** The tester of compilers, a model.
- **Symptom:** `copysignl(2, 0/0)` gave 2 for x86-64's -2. So did Fortran's `sign` of `real(16)`, and gcc's `copysign` with `-fno-builtin`.
- **Cause:** [The check](nan-sign-changes-payout.md) covered the instruction `fsgnj` and clang's calls. Compilers copy the sign of a 128-bit real with integer instructions.
- **Fix:** The linker wraps all three library functions for every compiler. After the optimizations, the plugin turns gcc's 128-bit builtin into a library call.
- **Cost:** One call and up to two comparisons per 128-bit sign copy.
- **Test:** `copying_the_sign_of_a_nan_fails_in_every_precision`.
