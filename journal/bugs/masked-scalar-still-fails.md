# A scalar that no element uses still failed the job

- **Found by:** The tester of compilers, a model. Remainders of [masked-scalar-nan-fails](masked-scalar-nan-fails.md).
- **Symptom:** Each failed with `ebreak` in an empty section or under a false mask.

| Scalar | Cause | Fix |
|---|---|---|
| `nint(1d10)`, `floor(2.0**31)` | The moved test accepted values that the instruction's check refuses | Exact bounds for the result's width and the rounding |
| `floor` of a `real(16)` NaN | It was checked before the optimizations | It is checked with the others |
| `int(dim(x, 1d0))` | The check stopped at a phi node | A second phi node carries the validity |
| `floor` after inlining | Jump threading merged its branch with the loop's | `-fno-thread-jumps` for Fortran |

- **Cost:** `runoff.f90` takes as many steps as before, and `surge.f90` 0.02% more.
- **Test:** `an_invalid_scalar_fails_the_job_exactly_if_an_element_uses_it`.
