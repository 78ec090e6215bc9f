# `revoke-worker` exited with 0 and left the key authorized

**Found by** the tester of known issues, a model. A cut-off validator served a state from before the authorization, and the command printed
`1 key(s) were not authorized`. The key then registered.

**Cause.** The four commands that authorize and revoke dropped a write that a possibly stale read showed to be unnecessary.

**Fix.** Before it skips a key, `update_authorizations` saves a transaction that changes no authorization, and reads again at or after its receipt.
Always sending the revocation was rejected: it erases the row, so the command could not tell a mistyped key from a stale read.

**Cost.** A command with an unchanged key pays one fee, waits for a block, and needs a quorum.

**Test.** `heights::a_stale_state_does_not_skip_a_revocation`.
