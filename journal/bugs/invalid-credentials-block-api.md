# Invalid credentials from any address let a lie become final

**Found by** the tester of credentials, a model. The [fix that added them](read-flood-finalizes-lie.md) caused it, so no release has it.

**Symptom.** A keyless client held 8,150 connections, each with 64 pipelined requests whose credential had an invalid signature.
New connections from other addresses timed out, and a false payout became final without a challenge.

**Cause.** Quotas covered only the work queues. The runtime gave each connection an equal share of the rest, and now each request cost a signature check there.

**Fix.** Each poll of a connection needs a permit of its group and its address, and starts at most one request. That also bounds TLS handshakes, parsing and decoding.
A request in a work queue needs none, because it would keep a thread idle while it waits.

**Rejected.** Caching failures: a client can vary the credential.

**Cost.** A request waits for about three more scheduler rounds. The permits caused two bugs, for [new connections](new-connection-waits-behind-keyless-group.md) and [shared queues](slot-queue-waits-for-poll-permit.md).

**Tests.** `pipelined_invalid_credentials_get_the_share_of_one_group`, `a_request_in_a_work_queue_needs_no_poll_permit`.
