# A stalled dataset cache blocked a watcher

**Found by** a model that tested workers.

**Symptom.** With the cache's file system frozen, a running watcher never executed a job with a dataset, and a lie became final.

**Cause.** The cache did its I/O on the execution's thread, without a timeout.

**Fix.** Each operation has a thread and 10 s. While one is overdue, the cache is skipped.

**Cost.** A thread per read of a pack.

**Test.** `a_stalled_disk_costs_only_downloads_until_it_recovers`.
