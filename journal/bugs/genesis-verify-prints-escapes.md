# A genesis could hide its balances from `genesis verify`

**Found by** a model that tested the operator's tools.

**How it showed.** An `rpc_url` that ended in ESC `[8m` was accepted and printed raw, before the balance lines.

**Cause.** Names were checked for control characters, but URLs only for whitespace. Error messages also quoted a file's unknown field names raw.

**Fix.** The commands that check a genesis or proposal refuse such a URL. Lists of validators and all messages on standard error escape these
characters. `parse_rpc_url` is unchanged, because clients of a running chain with such a URL would no longer start.

**Cost.** None.

**Test.** `ceremony_is_reproducible_and_detects_tampering` and `an_error_escapes_the_control_characters_of_a_genesis`.
