# Jobs confirmed on a full disk counted as missed

**Found by** a model that tested the independent watcher.

**Symptom.** A watcher confirmed 4 jobs on a full disk. The disk was freed, and a restart 15 s later reported `missed 4`.

**Cause.** The failed write of a verdict was not repeated.

**Fix.** The writer keeps those verdicts, and retries at least once a second. A restart before the disk is freed still loses them.

**Cost.** A few bytes of memory per unsaved verdict.

**Test.** `a_failed_write_of_a_verdict_is_repeated`.
