# A watcher that is not a verifier

The ledger schedules a verifier's watchers. Doing that for anyone would let an account add work to every job of another's batch,
so an independent watcher polls its jobs instead, and the ordinary daemon plays its games.

It passed its test of 10 jobs, and failed on a devnet with every second one of 40,000 short jobs selected. It started executions
only between polls, and a poll of 20,000 single-row proofs outlasted the poll interval. Executions now queue independently of
polls, and nearby jobs share one range proof.

| After 100 s, with 2 threads | Confirmed | Missed | CPU |
|---|--:|--:|--:|
| Before (development build) | 376 | 1,272 | 46 s |
| After both changes (release build) | 1,662 | 0 | 19 s |

Each row is one run on a busy machine, and the builds differ, so the CPU times are not comparable. The two changes were not
measured separately. A poll still reads every unsettled selected job.

## Saved traces

A restart executed every unsettled job again, and no window waits for that. Each trace is now a file with a checksum over the chain, the
engine, the specification and the trace, because a claim on a damaged trace would lose its bond. A lost file costs only one execution, so
nothing is synced. We rejected one log for all traces, which would need compaction.
