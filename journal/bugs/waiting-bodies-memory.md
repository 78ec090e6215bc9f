# Bodies that waited for a buffer slot took a validator above 1 GiB

**Found by** the tester of the API's limits, a model.

**Symptom.** 8,000 keyless HTTPS connections with unfinished bodies, beside large uploads and unread replies, took a validator to 1,104 MiB.

**Cause.** Since the fix of [buffer-eviction-collapses-throughput](buffer-eviction-collapses-throughput.md), any number of bodies could wait for a slot,
each with its head and read buffers.

**Fix.** At most 1,536 wait. A further one takes a slot at once, which closes another connection.

**Cost.** Above 4,096 concurrent large bodies, retries close uploads in progress again.

**Test.** `unfinished_bodies_total_at_most_122_mib_and_do_not_exclude_a_watcher`. No body [waits](../authenticated-connections.md#costs) any more.
