# A NaN that `merge` discards fails the job

- **Found by:** The tester of models, a model.
- **Symptom:** `merge(0d0, max(level - x, 0d0), ieee_is_nan(x))` fails with `ebreak`. A regression of [x86-divergences](x86-divergences.md).
- **Cause:** gfortran computes `max` before the condition of `merge`, and gcc moves it into the branch that uses it only if that branch is rare.
- **Fix:** `--param=sink-frequency-threshold=100` moves it whenever the branch is conditional, from `-O1` on.
- **Open:** [fortran-overwritten-nan-fails](fortran-overwritten-nan-fails.md).
- **Tests:** `a_nan_that_merge_discards_needs_no_option` and, expected to fail, `a_nan_that_is_stored_and_overwritten_needs_no_option`.
