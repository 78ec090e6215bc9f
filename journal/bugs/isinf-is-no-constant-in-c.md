# `isinf` did not compile in a static initializer

**Found by** a model that tested the fix of `classified-nan-fails-job`.

**Cause.** The SDK defined `__builtin_isinf_sign` as a statement expression, to evaluate its argument once.

**Fix.** The SDK's `math.h` keeps the builtin for a constant, and otherwise calls glibc's function.

**Test.** `a_classified_constant_initializes_a_static_variable`.
