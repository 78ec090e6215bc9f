# A writable mapping of a truncated data file read zeros

**Found by** the tester of the machine, a model. The job paid 163,840.00, and its native build died of `SIGBUS`.

**Cause.** The runtime copied the file into zeroed heap pages, whose loads the sample did not observe.

**Fix.** In machine version 3, a writable mapping that extends past the file's last page fails the job. The sample runs on version 3, so it
refuses such a batch on a chain of any version.

**Cost.** A program that maps writably more than the file has, and never touches the excess, fails although it runs on Linux.

**Tests.** `anything_unsupported_fails_the_job_by_name`, `absent_bytes_that_a_system_call_reads_are_refused`.
