# A watcher's new connections waited behind those without a credential

**Found by** the tester of listeners, a model. [Poll permits](invalid-credentials-block-api.md) caused it, so no release has it.

**Symptom.** A keyless client kept 5,000 connections busy on a watcher's address, and 8 on each of 375 others.
The watcher's reads timed out, and a false payout became final.

**Cause.** Until its first head was parsed, a connection waited for a permit of the group without a credential. That group gets 8 polls per scheduler round, and the other addresses made a round long.

**Fix.** Up to 8 polls before the first request need no permit. Over TLS [their time is bounded](exempt-handshakes-fill-listen-backlog.md): a handshake costs far more than an accept,
so one address could otherwise overflow the listen backlog of all. [Further handshakes still wait](handshake-flood-delays-watcher.md).

**Rejected.** A group for new connections: unfinished heads would fill its queue too.

**Cost.** One signature check per accepted connection is outside the turns, as are those handshakes.

**Tests.** `a_new_connection_does_not_wait_behind_those_without_a_credential`, `exempt_polls_end_at_their_limit_or_the_first_request`.
