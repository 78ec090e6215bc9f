# A validator disconnected a client that was reading a large reply slowly

**Found by** a model that checked the [transfer budget](../transfer-budget.md) on real sockets.

**Symptom.** A client that read a shard of 4 MiB at 20 kB/s lost its connection after 3.9 MB. A link that slows after it was fast, or a local proxy without buffering, has the same large socket buffer.

**Cause.** The timeout of 10 s waited for the socket to become writable. Linux reports that only once a third of the buffer is free.

**Fix.** A write is also tried while the socket is not reported as writable, so any freed space counts as progress.

**Cost.** One failing system call for each poll of a blocked write.

**Test.** `a_client_is_disconnected_only_if_it_stops_reading`.
