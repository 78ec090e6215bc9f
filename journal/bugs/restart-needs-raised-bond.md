# A drained watcher could not restart after a raise of `verifier_bond`

**Found by** a model that tested disputes, as a lead from reading. It was reproduced in the ledger's tests only.

**Symptom.** Its bond had returned, and its account had nothing else, so the registration was refused.

**Cause.** Only a key that still held a bond could keep the old amount.

**Fix.** The ledger remembers the returned amount, which that key may post again (W1).

**Cost.** A key can keep the old price without locking it meanwhile. It could always do so by staying registered. Protocol version 7.

**Test.** `no_drain_restart_or_revocation_makes_a_verifier_need_a_balance` now raises the bond at a random step, and `the_checks_find_a_restart_that_needs_a_raised_bond`.
