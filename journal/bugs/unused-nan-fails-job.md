# A NaN that the model never uses fails the job

- **Found by:** The tester of the SDK's fixes, a model.
- **Symptom:** Each of these fails with `ebreak` at `-O2`. They are open remainders of [hoisted-conversion-fails-job](hoisted-conversion-fails-job.md).

| Model | Cause |
|---|---|
| `pack(max(x, 0d0), .not. isnan(x))`, or another checked intrinsic | gfortran fills a temporary array before `pack` applies the mask |
| `losses(1:0) = floor(x)` | gfortran evaluates a scalar before the loop, as it does inside `where` |
| clang's `(long)roundeven(x)` or `__builtin_copysign(y, x)` under a false `if` in a loop | Loop-invariant motion |

- **Failed attempt:** `-fno-builtin-roundeven` changes nothing in clang 14. Nor does `-fno-builtin-copysign` apply to the explicit builtin.
- **Not attempted:** The Fortran forms need a check where a value is used, not where it is computed.
- **Tests, expected to fail:** `a_nan_that_pack_drops_does_not_fail_the_job`, `a_nan_assigned_to_an_empty_section_does_not_fail_the_job`,
  `a_guarded_roundeven_of_a_nan_does_not_fail_a_clang_build`, `a_guarded_builtin_copysign_of_a_nan_does_not_fail_a_clang_build`.
