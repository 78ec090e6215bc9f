# A change of `base_window_blocks` applied to admitted jobs

**Found by** a model that tested the operator's tools.

**How it showed.** Validators raised the parameter to 100,000 between a job's lease and its claim, and the job's window closed 100,000 blocks later.

**Cause.** The deadline after a claim, the period for declining a lease and the lease penalty read the current rules.

**Fix.** Under protocol version 5 a job's state stores the base window and the penalty of its admission. A job from before the activation
has no such record, and follows the current rules as it did.

**Cost.** 16 bytes for each job's state.

**Test.** `an_admitted_job_keeps_its_base_window_and_lease_penalty`.
