# glibc's mode `m` and `readsome` paid on a truncated file

**Found by** a model that followed the testers' leads. Both paid 30,000.00 for 75,000.00.

**Cause.** Both learn the end without a read: one from `fstat`, and one from `FIONREAD`.

**Fix.** In [machine 5](../machine-5.md) `FIONREAD` at the end counts as a read. The SDK removes `m` from the mode of `fopen`, `freopen` and `fdopen`.

**Still open** for the mode `m` without the SDK: `stock-libraries-hide-truncation`. Its system calls equal those of a valid model that maps a whole file.

**Test.** `every_idiom_reads_a_whole_file_and_fails_on_a_truncated_one`.
