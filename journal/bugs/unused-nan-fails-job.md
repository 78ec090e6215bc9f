# A NaN that the model never uses fails the job

- **Found by:** The tester of the SDK's fixes, a model.
- **Symptom:** Each of these failed with `ebreak` at `-O2`. They are remainders of [hoisted-conversion-fails-job](hoisted-conversion-fails-job.md).

| Model | Cause | Fix |
|---|---|---|
| `losses(1:0) = floor(x)` | gfortran evaluates a scalar before the loop | [The check moves to the use](masked-scalar-nan-fails.md) |
| clang's `(long)roundeven(x)` under a false `if` in a loop | Loop-invariant motion | `rewrite.awk` skips the instruction, whose cast the sanitizer has checked |
| clang's `__builtin_copysign(y, x)` there | The same | A volatile operand |
| `merge` selects the value for an empty section | The moved check stopped at a phi node | [It follows the phi node](masked-scalar-still-fails.md) |
| `pack(max(x, 0d0), .not. isnan(x))`, or another checked intrinsic | gfortran fills a temporary array before `pack` applies the mask | An invalid element becomes a marker, for which the result of `pack` is searched |

- **Failed attempt:** `-fno-builtin-roundeven` changes nothing in clang 14. Nor does `-fno-builtin-copysign` apply to the explicit builtin.
- **Cost:** A call for each computed element of the first argument of `pack`.
- **Scope:** [Some uses of `pack` still fail](pack-still-fails-dropped-nan.md). Only integers and reals of up to 8 bytes that go directly to `pack` get a marker. Any other array, such as that of a `reshape` inside `pack`, is a case of [fortran-overwritten-nan-fails](fortran-overwritten-nan-fails.md).
- **Tests:** `a_nan_assigned_to_an_empty_section_does_not_fail_the_job`, `a_guarded_roundeven_of_a_nan_does_not_fail_a_clang_build`,
  `a_guarded_builtin_copysign_of_a_nan_does_not_fail_a_clang_build`, `a_nan_that_merge_selects_for_an_empty_section_does_not_fail_the_job`,
  `a_nan_that_pack_drops_does_not_fail_the_job`, `an_invalid_element_fails_the_job_exactly_if_pack_selects_it`.
