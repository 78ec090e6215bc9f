# Preflight compared a worker's funds with the genesis's `min_bond`

**Found by** a model that tested the operator's tools.

**Symptom.** An executor that could claim no job passed, and so did a watcher that could not post `verifier_bond`.

**Cause.** The check read the genesis, and did not distinguish the roles.

**Fix.** It reads the current parameters. A watcher needs a posted bond or the balance for one, and a key that is not barred.

**Test.** `commands_use_the_changed_fee_and_bond`.
