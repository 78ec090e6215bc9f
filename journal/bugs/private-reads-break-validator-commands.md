# With `public_reads = false`, an operator's approvals failed with 403

**Found by** a model that tested upgrades and the operator's tools.

**Symptom.** `validator-set approve`, `rules approve` and `account issue` failed with the documented `client.toml`.

**Cause.** The operator key signed the transaction, but not the reads.

**Fix.** It is the credential of each command that has it. The guide gives the others a `key_file`.

**Test.** `an_operator_key_is_the_credential_of_its_commands`.
