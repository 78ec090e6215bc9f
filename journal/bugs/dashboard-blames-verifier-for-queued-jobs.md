# The dashboard blamed a verifier for an executor's backlog

**Found by** the tester of histories, a model.

**Symptom.** The verdict was "blocked" by the verifier's funds, but every job settled verified.

**Cause.** [An earlier fix](dashboard-hides-unfunded-challenge.md) took each job past its window's deadline as overdue. A queued job has that deadline too.

**Fix.** Only a claimed job can be overdue.

**Cost.** None.

**Test.** `a_job_waits_for_the_funds_of_a_confirmation_only_before_version_5`.
