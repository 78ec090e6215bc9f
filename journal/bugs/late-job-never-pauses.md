# A late job that outlives the interrupted job never pauses

**Found by** a model that reviewed the watcher's reserves.

**Symptom.** A slow late job holds its core until it ends, and the claimed jobs behind it need extensions.

**Cause.** `run_on_core` only awaited it.

**Fix.** It replaces the interrupted job, and pauses after the rest of its checking time.

**Cost.** None known.

**Test.** `a_late_job_that_outlives_the_interrupted_job_pauses_too`.
