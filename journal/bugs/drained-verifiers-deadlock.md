# Two restarted verifiers waited for each other for a day

**Found by** a model that tested leads.

**Symptom.** Each had posted a job's bond from its returned `verifier_bond`, on a job that waited for the other's claim.

**Cause.** That of [drain-releases-verifier-bond](drain-releases-verifier-bond.md).

**Fix.** The same.

**Test.** `no_drain_restart_or_revocation_makes_a_verifier_need_a_balance`, whose checks fail under version 6 (`the_checks_find_both_faults_of_version_6`).
