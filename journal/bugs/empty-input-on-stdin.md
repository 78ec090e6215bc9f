# An empty input was accepted if the model read standard input

**Found by** the tester of the machine, a model. The job was final at 0.00.

**Cause.** The sample observed loads from the input, and `read` of an empty file makes none.

**Fix.** In machine version 3, a read of an empty input fails the job. The sample runs on version 3, and refuses the batch.

**Cost.** A model with an optional input needs a nonempty one, such as the empty line `hex:0a`.

**Tests.** `absent_bytes_that_a_system_call_reads_are_refused`, `anything_unsupported_fails_the_job_by_name`.
