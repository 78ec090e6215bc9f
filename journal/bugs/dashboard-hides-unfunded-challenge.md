# The dashboard said "on time" while a challenge lacked its bond

**Found by** the tester of summaries, a model.

**Symptom.** A lie stayed unsettled, because the verifier had 2,177 of a bond of 9,100. The dashboard showed no blocker.

**Cause.** [An earlier fix](dashboard-blames-verifier-funds.md) kept the blocker only for disputed jobs, and an unfunded challenge never reaches the ledger.

**Fix.** A job whose window has passed without the verifier's claim needs the bond too.

**Cost.** A verifier that lacks a bond and is merely late shows as a blocker until it confirms.

**Test.** `a_job_waits_for_the_funds_of_a_confirmation_only_before_version_5`.
