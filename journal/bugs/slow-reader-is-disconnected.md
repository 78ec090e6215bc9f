# A validator disconnected a client that was reading a large reply slowly

**Found by** a model that checked the [transfer budget](../transfer-budget.md) on real sockets.

**Symptom.** A client that read a shard of 4 MiB at 20 kB/s lost its connection after 3.9 MB. A link that slows after it was fast, or a local proxy without buffering, has the same large socket buffer.

**Cause.** The timeout of 10 s waited for the socket to become writable. Linux reports that only once a third of the buffer is free.

**Fix.** A write is also tried while the socket is not reported as writable, so any freed space counts as progress.

**Cost.** One failing system call for each poll of a blocked write.

**Test.** `a_client_is_disconnected_only_if_it_stops_reading`.

The test's first form failed 82 of 400 parallel runs. Its client's receive buffer could grow to 32 MiB, and Linux then announces no window for reads of 64 KiB, so no server
could see them. With a fixed receive buffer, and the same reads and timeouts, it passed 2,000 of 2,000. A real slow link never fills such a buffer.
