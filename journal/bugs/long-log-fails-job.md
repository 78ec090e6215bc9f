# A long log failed a valid job

**Found by** a model that tested the machine. A model with `--output-file` printed 44 MB, and failed for the size of its result.

**Cause.** Standard output was stored in the result, although the archive replaces it.

**Fix.** In [machine 5](../machine-5.md) such a log may have any length. Its first 32 MiB are still stored, because a routine may read them, and a read beyond them fails the job.

**Test.** `only_a_log_that_is_the_result_has_its_limit`.
