# A NaN that `merge` discards fails the job

- **Found by:** The tester of models, a model.
- **Symptom:** `merge(0d0, max(level - x, 0d0), ieee_is_nan(x))` fails with `ebreak`. A regression of [x86-divergences](x86-divergences.md).
- **Cause:** `merge` evaluates both values, and the check of `max` cannot know that its result is unused.
- **Open by default.** `gerdt-fortran --allow-nan` omits the check. Omitting it always would bring back a wrong payout, which is worse.
  Returning a NaN instead of failing would too, because a comparison discards it in silence.
- **Tests:** `allow_nan_disables_only_the_checks_of_nan_operands` and, expected to fail, `a_nan_that_merge_discards_needs_no_option`.
