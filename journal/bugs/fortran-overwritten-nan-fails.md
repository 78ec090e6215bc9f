# A NaN that a Fortran model overwrites fails the job

- **Found by:** The tester of models, a model. A remainder of [fortran-masked-nan-fails](fortran-masked-nan-fails.md).
- **Symptom:** `depths = max(levels, 0d0)` fails with `ebreak` although `where (isnan(levels)) depths = 1` follows.
- **Cause:** On x86-64, `max` of a NaN gives either operand, depending on `-O`. Any stored value could therefore change a payout in silence, even a NaN, which a comparison discards.
- **Attempt:** [Moving the check to the uses](masked-scalar-nan-fails.md) fixed values in registers, but a store counts as a use.
- **Rejected, not built:** [The marker of `pack`](unused-nan-fails-job.md) in every array. It is safe only where one known call reads the array: `matmul` or C code would compute with it.
- **Open:** Whether the model reads the element is known only later. That needs a validity bit for each element in memory, which libgfortran and `memcpy` would have to
  maintain too. `--allow-nan` omits the check.
- **Test, expected to fail:** `a_nan_that_is_stored_and_overwritten_needs_no_option`.
