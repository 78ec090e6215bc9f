# `isfinite` of a NaN failed a valid job

**Found by** a model that tested the machine. So did `isinf`, `isnormal` and Fortran's `write`.

**Cause.** Compilers implement them as `fle` or `flt` between a save and a restore of the flags, and the machine traps on the comparison.

**Fix.** The SDK defines the builtins through `__builtin_fpclassify`, which tests for a NaN first. The first macros were variadic, which broke
preprocessed Fortran and pedantic C89; `the_sdk_compiles_old_standards_and_preprocessed_fortran` covers that. With clang they call glibc's `__fpclassify`.
`finite` and `isinff` are calls too.

**Still open** for Fortran's `write` and `ieee_is_finite`, and builds without the SDK. libgfortran is compiled already, and gfortran expands its function without a preprocessor. The same three instructions are `isless`, so a machine that excused them would let a NaN be ordered. Only a compiler plugin or a rebuilt library could separate the two. The job fails visibly, and `--handles-nans` runs it.

**Test.** `a_model_classifies_a_nan_without_a_declaration`. Expected failures: `a_fortran_model_prints_a_nan_without_a_declaration`, `a_fortran_model_classifies_a_nan_without_a_declaration`.
