# Permits for leases follow the pool's order

**Problem.** A worker has up to 512 leases per thread, and each loads its inputs before it queues for a core. A data file has up to 256 MiB, so only two leases per thread may load one.
A semaphore enforced that in order of arrival, which [undid the lending of cores](bugs/paused-leases-hold-data-permits.md).

**Options.** Only the last was built.

| Option | Result |
|---|---|
| A late lease returns its permit and keeps its file | Memory grows with the late leases |
| The first two leases per thread, by rank, have the permits | Two short jobs evict a paused long one, although only one of them can run. It loses its unsaved progress at each burst |
| Only a lease that would get a core takes a holder's permit; free permits go by rank | Chosen. On one thread, short jobs share one permit, and the first long job stays paused in memory |

**Programs have no permit.** A loaded program takes up to 300 MiB, so the waiting leases of 20 owners can hold 6 GiB. Under a permit, owners' interleaved jobs would load a program
and lose its translations at almost every job, and no deadline allows for that: 1,600 jobs that mostly missed the cache took 87 s of CPU time instead of 7 s.
Instead the listing omits a program's constants, so only megabytes of instructions, or a crafted file, reach that size.
