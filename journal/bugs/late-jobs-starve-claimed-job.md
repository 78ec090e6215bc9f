# Short late jobs starve a claimed slow job

**Found by** a model that reviewed the watcher's reserves.

**Symptom.** A claimed job past its checking time makes no progress until no late job is left.

**Cause.** Each late job had the first time slice, and a short one ended within it.

**Fix.** A late job's slice must fit in the claimed job's overrun less its earlier pauses.

**Cost.** Late jobs get at most half of that core.

**Test.** `successive_short_late_jobs_do_not_starve_a_claimed_slow_job`.
