# Another owner's long job made a lie final beside a working verifier

**Found by** a model that followed the leads of earlier tests.

**Symptom.** A job that declared more than `verification_blocks` took the verifier's only core. Six false claims on another owner's short jobs settled unverified.

**Cause.** Only a late lease lent its core, and the verification deadline ignored why the verifier had not claimed.

**Fix.** A lease lends its core after an hour (L4), and the deadline waits for a running watcher (C12). See [waiting-jobs](../waiting-jobs.md).

**Cost.** A paused long job can become late. A watcher that runs and never claims delays its jobs by four days instead of one. Protocol version 7.

**Test.** `other_jobs_and_a_conviction_change_no_payout_and_delay_a_night_within_a_bound`.
