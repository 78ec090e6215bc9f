# `fdopen` with the mode `m` started at another offset than on Linux

**Found by** a model that tested the fix of that mode. After a `read` of the descriptor, it paid 8,000.00 for 2,000.00.

**Cause.** glibc's mapping starts at byte 0, whereas the reads to which the runtime makes it fall back continue at the offset.

**Fix.** The job fails if that offset is not 0.

**Cost.** So does one that seeks in such a stream before its first read. It must remove the `m`, or declare `--read-to-end`.

**Test.** `a_mapped_stream_that_starts_within_its_file_fails_the_job`.
