# A scalar NaN that `where` masks failed the job

- **Found by:** The tester of compilers, a model. A remainder of [hoisted-conversion-fails-job](hoisted-conversion-fails-job.md).
- **Symptom:** `where (mask) n = floor(x)` failed with `ebreak` although the mask was false everywhere. So did a value that `merge` discards at `-O0` or `-Og`.
- **Cause:** gfortran evaluates the intrinsic before the mask, and `rewrite.awk` checks it there.
- **Fix:** If every use of the result is conditional, the plugin replaces an invalid operand by 1, and fails the job at each use. It follows the result through pure
  statements, and through branches that only select values, as that of `floor` does.
- **Failed attempts:** No compiler option moves the scalar into the loop. The first version ran before the optimizations, which copied the range test into the loop.
  It would also have checked stores that gcc later removes.
- **Cost:** A few steps for each such intrinsic, and a branch at each use. `runoff.f90` and `surge.f90` take as many steps as before.
- **Tests:** `a_scalar_nan_that_where_masks_everywhere_does_not_fail_the_job`, `a_nan_that_merge_discards_needs_no_option_in_a_debug_build`.
