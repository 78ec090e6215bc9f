# NaN checks failed models that handle the NaN

- **Found by:** The tester of models, a model.
- **Symptom:** Each of these failed with `ebreak`. They are regressions of [x86-divergences](x86-divergences.md) and [nan-sign-changes-payout](nan-sign-changes-payout.md).

| Model | Cause | Fix |
|---|---|---|
| `merge(0, floor(x), ieee_is_nan(x))`, and `ceiling` | The sanitizer checked the conversion before the mask | [gcc has no sanitizer](sanitizer-reorders-operands.md) with the plugin |
| `ieee_is_negative(NaN)`, `ieee_copy_sign(NaN, NaN)` | gfortran expands both to `signbit` | In Fortran the plugin checks only a `signbit` that gives a number its sign |
| With clang, `!isnan(x) ? copysign(1, x) : y` in a loop | clang moved the checked instruction before its condition | `copysign` is a call, which clang does not move |

- **Remainder:** a value that `merge` discards at `-O0` or `-Og`, fixed with [masked-scalar-nan-fails](masked-scalar-nan-fails.md).
- **Cost:** With clang, one call per `copysign`.
- **Tests:** `a_nan_that_merge_discards_needs_no_option`, `invalid_arithmetic_fails_a_fortran_model`, `invalid_arithmetic_fails_a_c_model`.
