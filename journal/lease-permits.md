# Permits for leases follow the pool's order

**Problem.** A worker has up to 512 leases per thread, and each loads its inputs before it queues for a core. A data file has up to 256 MiB, so only two leases per thread may load one.
A semaphore enforced that in order of arrival, which [undid the lending of cores](bugs/paused-leases-hold-data-permits.md).

**Options.** Only the last was built.

| Option | Result |
|---|---|
| A late lease returns its permit and keeps its file | Memory grows with the late leases |
| The first two leases per thread, by rank, have the permits | Two short jobs evict a paused long one, although only one of them can run. It loses its unsaved progress at each burst |
| Only a lease that would get a core takes a holder's permit; free permits go by rank | Chosen. On one thread, short jobs share one permit, and the first long job stays paused in memory |

**Programs.** A loaded program takes up to 300 MiB, so the waiting leases of 20 owners could hold 6 GiB, and their disputes the data files too.

| Option | Result |
|---|---|
| Every lease needs a permit | Not built. Interleaved jobs would lose their programs and translations: 1,600 jobs that mostly missed the cache took 87 s of CPU time instead of 7 s |
| Games take the leases' permits | Not built. A flood of games on one large data file would hold them all, and the pool could no longer order their moves |
| A game holds a permit until it ends | Not built. An opponent that stalls would keep it from other owners |
| **Inputs that fit 192 MiB are shared without a permit. Others need one: a lease for its execution, a game for one move (chosen)** | Ordinary nights keep their programs. Moves on the same inputs share a permit |

The cost is that large inputs of many owners are downloaded again when they alternate.

## Measured

20 owners each had a program with 7.4 MB of instructions, a data file of 256 MiB, and one job on which a silent executor lied. Each worker had one thread and a snapshot cache of 256 MiB.
The figures are peaks of anonymous memory and memory files together, from one run of a development build each.

| MiB | Watcher | Executor | Validator | Its replay processes |
|---|--:|--:|--:|--:|
| Before the budget | 14,427 | 9,326 | 1,056 | 5,080 |
| With it, and with [bounded idle replays](bugs/idle-replays-exceed-validator-memory.md) | 2,790 | 1,658 | 1,337 | 3,780 |

Both runs took about 190 s. The validator's process exceeds 1 GiB by its copies of the running replays' data files, which the sizing guide had omitted.

**Wrong guess: only a lease that runs needs to pin its program.** 16 owners' interleaved jobs then took 58 s of CPU time instead of 16 s, because each waited for a permit and found its program evicted.
Waiting leases now share the pin: 12 s, and 486 MiB instead of 527.

A start state of 1,065 MB reached two of four validators, which replayed its segment from it. The watcher had no `TMPDIR`, served it from the machine, and peaked at 1,112 MiB.
