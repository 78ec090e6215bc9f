# `mkdir` below a directory of Linux failed silently

**Found by** a model that tested machine version 5, before its release.

**Symptom.** `mkdir("/dev/shm/x")` gave `ENOENT`, and the model's fallback paid 500.00 for 1,000.00.

**Cause.** For `mkdir -p`, an absent parent had stopped failing the job.

**Fix.** It fails the job again if the path is absolute and starts in `/dev`, `/var` or another directory that Linux has.

**Test.** `a_directory_below_one_of_linux_fails_the_job`.
