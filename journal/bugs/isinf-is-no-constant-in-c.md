# `isinf` did not compile in a static initializer

**Found by** a model that tested the fix of `classified-nan-fails-job`.

**Cause.** The SDK defined `__builtin_isinf_sign` as a statement expression, to evaluate its argument once.

**Fix.** The macro keeps the builtin for a constant, and otherwise calls glibc's function. Our first fix was a `math.h` in the SDK,
but `-MD` then named a temporary file, on which the next `make` would stop.

**Test.** `a_classified_constant_initializes_a_static_variable`, `a_model_that_includes_only_standard_headers_depends_on_no_file_of_the_sdk`.
