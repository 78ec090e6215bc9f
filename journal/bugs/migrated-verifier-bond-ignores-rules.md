# A migrated chain's `verifier_bond` followed the genesis's `min_bond`

**Found by** a model that tested the operator's tools.

**Symptom.** With `min_bond` raised to 50,000.00 under release 0.5.0, `verifier_bond` was 10,000.00, and every rule change was refused until it raised that too.

**Cause.** The default is derived from the genesis, and no step wrote the row.

**Fix.** A migration to version 7 derives it from the `min_bond` in force. The activation on a chain of version 6 does not: verifiers restart at that time, and a bond 500 times as large would lock them out.

**Test.** `the_verifier_bond_follows_a_changed_min_bond`.
