# A NaN that `merge` discards fails the job

- **Found by:** The tester of models, a model.
- **Symptom:** `merge(0d0, max(level - x, 0d0), ieee_is_nan(x))` fails with `ebreak`. A regression of [x86-divergences](x86-divergences.md).
- **Cause:** gfortran computes `max` before the condition of `merge`, and gcc moves it into the branch that uses it only if that branch is rare.
- **Fix:** `--param=sink-frequency-threshold=100` moves it whenever the branch is conditional, from `-O1` on.
- **Open, as fortran-overwritten-nan-fails:** a result that the model stores and overwrites later. The check cannot know the future use. It cannot
  return x86-64's value either, which depends on `-O`, nor a NaN, which a comparison discards in silence. `--allow-nan` omits the check.
- **Tests:** `a_nan_that_merge_discards_needs_no_option` and, expected to fail, `a_nan_that_is_stored_and_overwritten_needs_no_option`.
