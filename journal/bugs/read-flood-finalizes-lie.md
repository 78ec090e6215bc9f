# Queries from a watcher's address let a lie become final

**Found by** the tester of the network fixes, a model. 0.4.0 has it too.

**Symptom.** A keyless client on the address of `gerdt watch` opened 2,000 to 4,500 connections a second to each validator, each with a
query of 256 ranges. The watcher's reads lost their connections, and a false payout of 990,000.00 became final without a challenge.

**Cause.** An address's reads wait first-in, first-out, and the connection limit closes the oldest: the one that is being served, or is next.

**First attempt.** A request's age restarts when it gets a queue position, and queries of 16 or more ranges have their own positions.
With 15 ranges per query the lie still became final: nothing told the watcher's queries from the flood's.

**Fix.** Workers sign a [credential](../../docs/reference/api.md#credentials) for each validator's URL. Queue positions, the request limit and both connection limits
are shared by address, then by funded account, then by URL. That covers every endpoint, also mailbox polls, which the same limits closed.
Under 4,500 narrow queries a second the watcher challenged after 45 of 150 blocks (a development build, one run).

**What remained** (`funded-sybils-close-reads`). Each funded account is a group. With so many on the watcher's address that each holds fewer of the
8,192 connections than the watcher, it loses its own again. A unit test shows that; no real network was tried. A reader without a credential, such as a watcher of 0.4.0,
still has the original bug (`read-flood-finalizes-lie`).

**Rejected.** Preferring established connections: a client closes idle ones after 5 s, and a flood can start each with a cheap request.
Serving the newest first: it starves honest workers behind one address.

**Cost.** An address that uses both queues gets twice the turns at small proofs. A worker's request has 340 more bytes and reads up to three rows,
and its connection costs one signature check.

**Final fix.** [Established connections](../authenticated-connections.md) replaced this mechanism. An account with equal funds displaces none, and an anonymous read outlasts idle connections.

**Tests.** `a_queued_read_survives_connections_from_its_address`, `a_queued_read_survives_as_many_funded_accounts_as_connections`,
`a_queued_read_without_a_credential_survives_connections_from_its_address`.
