# Name lookups that timed out halted the chain

**Found by** the tester of reported faults, a model.

**Symptom.** With f validators down and their name servers silent, no block became final: 3 of 10 sufficed with three name servers.

**Cause.** Each dial ran `getaddrinfo` on the runtime's 16 blocking threads, which also write votes and blocks. A dial is repeated after
5 s, but its lookup cannot be cancelled and takes up to 28 s, so the queue grew without bound. The HTTP client did the same on the
storage service's 8 threads.

**Fix.** The crate `dns` runs at most one lookup per name, on a thread of its own. Consensus and the HTTP client use it. If a lookup fails
or takes over 0.5 s, it returns the last known addresses, so a slow name server does not keep a peer from reconnecting.

**Cost.** One thread per pending name. A name that is deleted keeps its last addresses until the process restarts.

**Tests.** `name_lookups_use_no_blocking_thread_of_the_runtime`, in `consensus` and in `client`; both timed out before the fix. The tests
of `dns` cover the bound on threads and the last known addresses.
