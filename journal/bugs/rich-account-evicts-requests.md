# A rich account could take every buffer of a watcher

**Found by** the model that designed the [established connections](../authenticated-connections.md), and listed as a limit.

**Symptom.** With 2,560 unfinished bodies and that many times a watcher's funds, an account had each of the watcher's requests above 2 KiB refused with 429.

**Cause.** The shared buffers rank by funds alone.

**Fix.** Each HTTP/2 connection, which is always established, has one buffer of its own.

**Cost.** Up to 40 KiB for each such connection, which is 240 MiB at the limit of 6,144. The connection itself still yields to [6,144 keys with as many times the funds](../inherent-limits.md).

**Test.** `a_rich_account_cannot_take_the_buffer_of_a_multiplexed_connection`.
