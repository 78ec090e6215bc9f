# Another account's busy executor stopped an owner's queue

**Found by** an earlier review by a model ([cheapest-stalls](../cheapest-stalls.md)), and shown on real processes by the tester of known
issues, a model.

**Symptom.** The honest executor could not fund the first job's bond, and a sybil's executor was busy with its own job. No job was leased.

**Cause.** A busy worker counted as able to take the job whatever its funds, and the turn ended there.

**Fix.** The job is passed over ([sibling-deposits-stall-queue](sibling-deposits-stall-queue.md)), and busy executors count only with
the funds for it. If the sybil has those, the job opens to the verifier once its batch has had no lease for `base_lease_blocks` + W,
counted from no earlier than its earliest close.

**Rejected.** A plain timeout per job. One idle executor without funds would then open every job of a night whose executors are behind,
and the verifier would execute it alone. Measuring the batch's progress leaves that only for a batch without a lease for a whole window.

**Cost.** A sybil with the funds for the bond still delays that one job until its batch's other jobs are leased and a window has passed.

**Tests.** `waiting_jobs::a_busy_executor_keeps_no_job_from_an_idle_one_or_from_the_verifier` and
`jobs_that_wait_for_an_executors_returning_bonds_stay_exclusive`.
