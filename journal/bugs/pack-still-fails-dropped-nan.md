# A NaN that `pack` drops can still fail the job (open)

- **Found by:** The tester of mappings, a model.
- **Symptom:** These valid statements fail with `ebreak`, as in release 0.4.0, despite [the marker for invalid elements](unused-nan-fails-job.md).

| Case | Cause |
|---|---|
| `pack(max(x, 0d0), mask)` in an OpenMP loop | Probably that `find_written_temporary` needs an SSA name, which the region does not have yet |
| An array constructor, a `merge` of arrays or, at `-O0`, an elemental function inside `pack` | Probably that the check [ends before the marker](fortran-overwritten-nan-fails.md) |
| A selected `integer(2)` of -4733 or `integer(1)` of -125, after any dropped NaN | It has the marker's bits |

- **Not tried:** Packing a second array of validity flags, which would need no marker.
- **Tests, expected to fail:** `a_nan_that_pack_drops_in_an_openmp_loop_does_not_fail_the_job` and the two after it.
