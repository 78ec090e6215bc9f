# A held correction kept its released original unpaid, with status 0

**Found by** a model that worked a week as a user.

**Symptom.** The release succeeded, and no export paid the job or counted it.

**Cause.** A held correction still supersedes, and any hold of the newest version closed the key.

**Fix.** Releasing a superseded job fails, and names the correction. One that was released earlier keeps its export at status 3.

**Test.** `the_release_of_a_superseded_job_fails_and_names_its_correction`.
