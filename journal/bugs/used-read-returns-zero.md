# A read whose result the model uses returned 0

- **Found by:** The tester of compilers, a model.
- **Symptom:** A loop over the count that `fread` returned summed 0 for 1,500. A regression of [checked-read-fails-job](checked-read-fails-job.md).
- **Cause:** The replacements of discarded reads returned 0, and the plugin took two kinds of used reads for discarded ones. An OpenMP statement holds its
  loop bounds outside its operands. And the plugin identified a read by its source location, which instantiations of a template share, as do all columns above 4,096.
- **Fix:** The replacements return the real result. OpenMP statements count as uses. The mark is an attribute of the call's function type.
- **Cost:** One division per discarded `fread`.
- **Tests:** `a_read_returns_its_count_to_an_openmp_loop_or_a_template` and `a_read_returns_its_count_beside_a_discarded_read_in_a_long_line`.
