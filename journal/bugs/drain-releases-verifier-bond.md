# A drain returned a verifier's bond before its last claim

**Found by** a model that tested disputes.

**Symptom.** A watcher with exactly one `verifier_bond` got SIGTERM and could not register again until its job had settled. Two such verifiers waited for each other for a day ([drained-verifiers-deadlock](drained-verifiers-deadlock.md)).

**Cause.** Freeing its last slot deleted the worker's row, which returned the bond although a lease remained. The claim then posted the job's bond from that money.

**Fix.** Under protocol 7 `ExecutedLeases` lists such leases by key, and the bond returns only when it has none. Scanning the key's tasks instead would cost a read per upload task, and could not tell two accounts of one key apart.

**Cost.** One bitmap write when a watcher frees a slot, and one when that lease ends.

**Test.** `no_drain_restart_or_revocation_makes_a_verifier_need_a_balance`, whose checks fail under version 6 (`the_checks_find_both_faults_of_version_6`).
