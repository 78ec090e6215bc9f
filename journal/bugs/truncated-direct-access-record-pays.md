# Fortran's direct access paid on a truncated file

**Found by** a model that tested the machine. A record lacked 24,000 bytes, `iostat` was 0, and the job paid 30,000.00 for 75,000.00.

**Cause.** libgfortran fills its buffer with one read, whose shortness the runtime excuses, and accepts a partial record.

**Fix.** The SDK [wraps libgfortran's reads](short-last-direct-record-fails-job.md). If the statement needs bytes beyond the file, it reads at the end, which the machine's rule judges. That covers formatted records and every length, on machine 4 too. [The alternatives](../machine-5.md) were worse.

**Still open** for a build without the SDK: `stock-libraries-hide-truncation`.

**Test.** `every_idiom_reads_a_whole_file_and_fails_on_a_truncated_one`.
