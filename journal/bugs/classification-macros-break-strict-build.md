# `isinf` broke a build with `-Werror -Wdouble-promotion`

**Found by** a model that tested the SDK's fixes.

**Cause.** The SDK's macro chose glibc's function with a conditional whose other branches convert the number. A macro of the command line is no system header, so they warned.

**Fix.** It casts with gcc, and uses `_Generic` with clang. The test for a constant no longer gets the number itself, which it promoted too.

**Test.** `a_model_classifies_a_nan_without_a_declaration`.
