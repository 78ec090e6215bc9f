# `copysignf64` and its relatives skipped their checks

- **Found by:** The tester of the SDK's fixes, a model.
- **Symptom:** With `-std=c11`, a model that copied the sign of a NaN paid 1000.00 for x86-64's 0.00.
- **Cause:** The linker wrapped only the `float`, `double` and `long double` variants. The `_FloatN` ones of `lround`, `llround`, `lrint`, `llrint`,
  `ilogb` and `llogb` were missing too.
- **Fix:** It wraps all eight variants of each.
- **Cost:** Up to two comparisons per call.
- **Test:** `the_float_n_functions_are_checked`.
