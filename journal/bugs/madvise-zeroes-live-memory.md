# `madvise` zeroed memory that Linux keeps

**Found by** the tester of the machine, a model. A released copy of the data file paid 82,560.00 for 3,840.00, and an unaligned
address zeroed the deductible.

**Cause.** The runtime zeroed any range that started in RAM.

**Fix.** In machine version 3 an unaligned address gives `EINVAL`. The runtime marks shared pages and copies of files, and zeroes only
allocated, private, anonymous pages. Other memory fails the job, as does advice that is no mere hint.

**Cost.** A new machine version. Releasing a copy of a file fails the job instead of reading the file again, which would need each page's offset.

**Tests.** `files_and_memory_behave_as_on_linux`, `anything_unsupported_fails_the_job_by_name`.
