# glibc's mode `m` and `readsome` paid on a truncated file

**Found by** a model that followed the testers' leads. Both paid 30,000.00 for 75,000.00.

**Cause.** Both learn the end without a read: one from `fstat`, and one from `FIONREAD`.

**Fix.** In [machine 5](../machine-5.md) `FIONREAD` at the end counts as a read. It also [makes glibc fall back to reads](../machine-5.md#libraries-that-hide-the-end) in the mode `m`.

**Test.** `every_idiom_reads_a_whole_file_and_fails_on_a_truncated_one`, `a_mapped_stream_without_the_sdk_fails_on_a_truncated_file`.
