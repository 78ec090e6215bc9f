# A stalled `TMPDIR` blocks a worker

**Found by** a model that tested the independent watcher, as a lead.

**Symptom.** An executor whose `TMPDIR` was frozen claimed none of 16 jobs with results of 6 MB.

**Cause.** `ResultCache` wrote, read and closed its files on the runtime's threads, under a lock that the daemon needs.

**Fix.** A thread of its own does that. A result stays in memory until it is written. One that exceeds the limit on these, or whose read
takes over 30 s, is computed again.

**Cost.** While the disk is behind, up to 32 MiB per thread, and 32 MiB more.

**Tests.** `a_stalled_disk_blocks_no_caller_and_holds_a_bounded_backlog`.
