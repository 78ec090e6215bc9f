# `validator-set approve` counted an empty machine as a holder

**Found by** the tester of known limits, a model.

**Symptom.** Seven validators shrank to four, of which one moved to a new machine with its operator key. One further fault lost all results.

**Cause.** The command compared only operator keys, and then asked the old machine whether it was complete.

**Fix.** A validator remains only if both addresses do too (`ValidatorSet::has_node`), in the command and in the ledger's
[handover](results-stored-after-approval-are-lost.md).

**Cost.** A validator that only changes its addresses counts as new.

**Tests.** `a_validator_on_another_machine_does_not_count_as_a_holder`, `a_validator_with_other_addresses_does_not_count_as_remaining`.
