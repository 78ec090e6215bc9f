# The dashboard kept released jobs ambiguous

**Found by** the tester of clients' requests, a model.

**Symptom.** After a refresh between a declaration and its release, payable jobs stayed ambiguous until the next run.

**Cause.** A regression of the fix of dashboard-never-loads-second-night. A lookup was reused without expiry, but its result also depends on whether a run has excluded the job.

**Fix.** A result is reused only if the job's state before the lookup is unchanged.

**Cost.** A released job is looked up again.

**Test.** `a_release_ends_the_ambiguity_of_an_excluded_job`.
