# After an interrupted drain, a watcher without a balance could not register

**Found by** a model that tested disputes.

**Symptom.** `the action needs 0.01, but the balance is 0.00`, until its longest lease had ended.

**Cause.** A registration was free with slots in the row, or without a row. A row without slots was neither.

**Fix.** Under protocol 7 such a row counts as absent. The limit of one free registration per renewal interval still applies.

**Test.** `no_drain_restart_or_revocation_makes_a_verifier_need_a_balance`, whose checks fail under version 6 (`the_checks_find_both_faults_of_version_6`).
