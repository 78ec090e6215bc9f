# A lie that was challenged in time became final

**Found by** a model that followed the leads of earlier tests.

**Symptom.** A verifier's only key challenged a lie, and was then convicted on another job. A day later the lie was final with 0.00 instead of 169.20.

**Cause.** The removal of the void claim left no trace in the rules, so the job settled like one that nobody had disputed.

**Fix.** W5: at the deadline the job is replayed at the cost of the barred key's bond, or aborted once that is spent ([void-challenges](../void-challenges.md)).

**Cost.** Honest claims that such a key has challenged falsely can be aborted. Protocol version 7.

**Tests.** `no_lie_is_final_beside_a_void_claim_and_every_job_ends`, `properties_hold_for_a_verifier_whose_only_key_is_convicted`.
