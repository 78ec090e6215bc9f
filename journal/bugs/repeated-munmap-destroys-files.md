# A second `munmap` destroyed the job's files

**Found by** a model that tested the machine. The job paid 37,478.00 for 75,000.00.

**Cause.** Files take their pages from the same free ranges as `mmap`, and `munmap` freed whatever lay in its range.

**Fix.** In [machine 5](../machine-5.md) `munmap`, `brk` and `madvise` never touch those slabs.

**Test.** `a_repeated_munmap_spares_the_files_that_were_written_in_between`.
