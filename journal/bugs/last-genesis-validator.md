# The last validator of the genesis could not recover from a lost disk

**Found by** the tester of operators' tools, a model.

**Symptom.** After three of four validators were replaced, the fourth restarted with an empty `data_dir` and stayed at height 0.

**Cause.** A validator accepts peer connections only from the validators that it knows. With an empty disk those are the genesis's, so it
refused the current ones, which were dialing it. Only `bootstrap_urls` helped.

**Fix.** Once the set has changed, each validator asks one other member per second how many changes it knows, and uploads the missing ones to
`/v1/validator-changes/upload`. The receiver verifies their certificates. This also serves a new validator and an old backup.

Rejected: refusing sets with fewer than f+2 validators of the genesis, which refuses valid changes and only moves the problem, and admitting
unknown peers, which every peer protocol would have to handle.

**Cost.** One endpoint, and one small request per validator and second. The holder of a former set's quorum of consensus keys, which must be
destroyed, now needs no operator key to mislead a validator with an empty disk.

**Tests.** `last_validator_of_the_genesis_recovers_from_an_empty_disk`, `an_uploaded_change_is_adopted_only_with_a_quorum_of_signatures`.
