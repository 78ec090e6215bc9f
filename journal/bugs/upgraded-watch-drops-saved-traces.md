# An upgraded watcher discarded the saved traces of jobs with large inputs

**Found by** the tester of the watcher's fixes, a model. A regression of the fix of [claimed-inputs-blind-watcher](claimed-inputs-blind-watcher.md).

**Symptom.** A job that a watcher of 0.4.0 had checked, and that settled during its upgrade, counted as missed if its input had over 512 bytes.

**Cause.** The checksum of 0.4.0 covers the input, and the new release compared it with that of the header.

**Fix.** Such a job is queued, even if it has settled, and its trace is verified once its input has arrived.

**Rejected.** Downloading those inputs during discovery, which they would delay.

**Cost.** One download per such job, in the order of the queue.

**Test.** `a_trace_of_release_0_4_0_decides_a_settled_job_only_if_its_checksum_matches`.
