# The routine paid from an earlier run's output

**Found by** a model that tested the machine. A dry site paid 75,000.00 from a `depths.asc` that a native run had left in `--data`.

**Cause.** Nothing compared the declared outputs with the dataset, once they were optional.

**Fix.** The sample refuses a dataset that has a file at a declared output's exact path, and [machine 5](../machine-5.md) fails such a job. A pattern or a directory may also match inputs, so there the job fails only when the routine opens, examines or lists such a file.

**Cost.** A routine can no longer read an input that an output's pattern matches. The pattern must be narrowed.

**Test.** `a_dataset_that_has_a_declared_output_is_refused`, `no_output_of_an_earlier_run_reaches_the_routine`.
