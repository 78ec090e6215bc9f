# A job that read no file paid for its dataset's list of files

**Found by** a model that checked clients' histories. Such a job took 67,124,084 steps instead of 11,826, and exceeded its `step_limit`.

**Cause.** glibc probes `/proc/self/exe` at its start, and machine 5 searched the dataset for it first.

**Fix.** Devices and Linux's own paths need no search, because [no path from the working directory](../machine-5.md#the-working-directory) equals one.

**Test.** `a_job_that_uses_only_paths_of_linux_fetches_nothing`.
