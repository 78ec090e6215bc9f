# An unfunded job waited for a busy executor that could not fund it either

**Found by** a model that ran the earlier bug reports under protocol version 6 ([old-bugs](../old-bugs.md)).

**Symptom.** The job opened to its verifier after up to 88 minutes. Release 0.5.0 took 30 s.

**Cause.** Any busy executor counted, without a look at its funds or its machine version.

**Fix.** S5 reads those of up to 256 executors that hold leases. [Further ones](unfunded-job-waits-beside-large-fleet.md) are read by later searches.

**Cost.** Up to 768 reads per queue in every fourth block, while its first job waits. Protocol version 7.

**Test.** `a_job_waits_for_a_busy_executor_only_if_that_can_fund_it`.
