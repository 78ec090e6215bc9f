# `copysign` in integer registers gave a number the sign of a NaN

- **Found by:** The tester of compilers, a model.
- **Symptom:** 250,000.00 for the native 0.00, with `--machine 1`, and with clang's explicit builtins.
- **Cause:** `rewrite.awk` checks only `fsgnj`. Software floating point never uses it, nor does clang for a value that it stores or passes as an integer.
- **Fix:** These call the library's function, which is now checked on machine version 1 too. The plugin redirects gcc's builtins, and a header clang's.
- **Cost:** A call for each such `copysign`.
- **Test:** `copying_the_sign_of_a_nan_in_integer_registers_fails`.
