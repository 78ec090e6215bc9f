# A job that nobody could fund waited beside a large fleet

**Found by** a model that had fixed [the same wait beside a small one](unfunded-job-waits-for-busy-executor.md).

**Symptom.** While over 256 executors held leases, such a job waited up to 88 minutes for its verifier.

**Cause.** One search read at most 256 of them, and assumed that another had the funds.

**Fix.** Later searches continue the read (S5). 2,000 executors take 32 blocks, which fit the wait of 30 s.

**Cost.** One row for each waiting queue, written every fourth block. In a large fleet the verifier's own executors count as funded. Protocol version 7.

**Test.** `an_unfunded_job_opens_quickly_beside_any_number_of_busy_executors`, and `a_job_waits_for_a_large_fleet_only_if_one_of_its_executors_can_fund_it` with a planted fault.
