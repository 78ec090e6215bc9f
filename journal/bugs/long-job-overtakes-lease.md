# A long job overtook a lease that was loading its data

**Found by** the tester of workers, a model.

**Symptom.** The earlier lease expired, and the executor was fined.

**Cause.** Background work never preempted background work.

**Fix.** A lease pauses any later one. Beyond two jobs per thread, the latest is cancelled and starts again.

**Cost.** A cancelled job repeats its work.

**Test.** `a_lease_preempts_a_later_lease`, `a_lower_background_rank_pauses_one_run_and_cancels_further_ones`.
