# Preflight called a rotated consensus key wrong while no validator replied

**Found by** a model that tested the operator's tools.

**Symptom.** `membership` failed for a key with which the validator then voted.

**Cause.** Without a reply, the check compared the key with the genesis.

**Fix.** If no validator replies and `data_dir` has been used, the set is unknown, and the check says so instead of failing. The stored changes are in the consensus storage, which only its runtime opens, and a preflight must change no file.

**Cost.** In that case a wrong key is found only at the start.

**Test.** `validator_switches_to_its_next_key_with_f_validators_down`.
