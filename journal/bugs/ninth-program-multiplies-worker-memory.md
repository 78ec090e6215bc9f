# With more than eight programs, a worker loaded a copy for each lease

**Found by** a model that tested the system's limits.

**How it showed.** With 16 owners that had a model of 4.6 MB each, an executor with one thread peaked at 1,791 MiB.

**Cause.** The cache of eight evicted programs that leases still used, so the next lease loaded another copy.

**Fix.** It evicts only unused programs. [Waiting leases](waiting-leases-hold-programs.md) still kept one copy of each.

**Test.** `the_tasks_of_more_than_eight_programs_share_one_copy_of_each`.
