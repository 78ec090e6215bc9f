# Jobs settled in the first blocks of the grace period

**Found by** a model that tested the upgrade.

**Symptom.** Up to 512 of 12,000 jobs settled when their verifier claimed just after the activation, although no window may close then. Their windows had expired before it, so no lie gained anything.

**Cause.** A block's transactions precede its postponements, which reach 4,096 jobs in each block. Only timers waited for them.

**Fix.** In the grace period, no transaction closes a window or settles an undisputed job. The postponement then opens that window again.

**Test.** `a_verifier_settles_no_job_in_the_first_block_of_the_grace_period`.
