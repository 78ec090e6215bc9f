# A pending lookup turned "blocked" into "jobs failed"

**Found by** the tester of clients' requests, a model.

**Symptom.** A batch with ambiguous jobs and one failed job had the verdict "jobs failed" during a lookup of over 8 s.

**Cause.** A regression of the fix of dashboard-never-loads-second-night. Only the page knew "checking payments", and it replaced only green verdicts.

**Fix.** The server gives `checking` in place of every verdict that is not red.

**Cost.** None.

**Test.** `a_pending_lookup_replaces_every_verdict_that_is_not_red`, `a_pending_lookup_shows_its_jobs_as_unexported`.
