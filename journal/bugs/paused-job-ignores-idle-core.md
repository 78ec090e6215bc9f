# A paused late job stayed paused beside an idle core

**Found by** a model that tested the independent watcher.

**Symptom.** A lie started on the core of an unclaimed slow job, and paused when that job was claimed. The watcher paid all 16 extensions while its other core was idle.

**Cause.** Since 19259e1, both jobs were bound to one core.

**Fix.** The paused late job takes the next free core, ahead of the queue. A paused unclaimed job still waits for its late job, because no window needs it.

**Cost.** A queued job can start later.

**Test.** `a_paused_late_job_resumes_on_the_next_free_core`.
