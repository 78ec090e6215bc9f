# `validator-set approve` counted cut-off validators as complete

**Found by** the tester of operators' tools, a model.

**Symptom.** Two of seven validators had lost their peers while a batch was stored, and still reported `complete; 0 shards held`. The
removal of three others was approved, and the results were lost.

**Cause.** `complete` referred to the validator's own, old state, and the command compared it with no height.

**Fix.** The status names the heights to which its two reports refer, and for an older release the executed height stands in. The command
requires the height that f+1 validators report, because its own connection may be to a cut-off one. Under protocol version 5 the
[handover](results-stored-after-approval-are-lost.md) does not depend on this check.

**Cost.** One more round of status requests: 5 s if a validator is silent.

**Tests.** `texts_count_only_in_a_status_without_states` for the height, and
`a_change_waits_until_the_remaining_validators_hold_an_earlier_result` for the ledger.
