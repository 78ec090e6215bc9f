# One queue of challenges for each validator

**Problem.** A watcher's requests grew with the lies, until [its polls starved](bugs/claim-resends-starve-watch.md).
With the largest traces, 40,000 claims are 1.3 GB for each validator, and blocks carry at most 1 MiB each. So no transport puts them all into one window of 60 s.

## Options

| Option | Result |
|---|---|
| A task for each lie (0.6.0) | 20,000 lies: the target became final, 7,023 MiB |
| Cancel each request at its timeout | Not built. The requests still grow with the lies, and HTTP/2 closes a connection after many resets |
| Challenges inside the [upload budget](transfer-budget.md) | Not built. A frozen validator looks like a slow link for 6 s, so 33 of them could hold the budget for a whole window |
| A queue for each validator, with four requests of 40 KiB | The same lies, on the same four cores: the target was challenged after 6 s, 730 MiB |

## Choice

The queue. A frozen validator holds only its own four requests, and 40 KiB need none of a validator's memory for large bodies.

- Unadmitted transactions go first, then extensions, then the largest limits.
- `pending` means saved on disk, so that validator gets repetitions at up to 20 s. They never stop, because f validators can lie and one can lose its disk.
  A verifier's claim is only in memory, so it keeps the interval of 2.5 s.
- A bond replaces a lie's extensions only while under 16 MiB of traces are pending, which is half of a mempool lane. The other lies keep their whole reserves.
- A claim without 2f+1 admissions gets an extension with two thirds of the window left. With half left, the job is reported as uncovered.
- Signed receipts only feed a log line, but the API's reference promises it. They are read for one claim at a time.

## Storms

One lying executor and one watcher with two threads each, production windows, on loopback and a saturated machine. Each run ended once every lie was challenged.

| Lies | Validators | All challenged after | Final by then | Final on a lie | Named as uncovered | Watcher's memory |
|---|---|---|---|---|---|---|
| 40,000 with tiny traces | 31 | 325 s | 17,366 | 0 | 0 | 1,374 MiB |
| 4,000 with traces of 27 kB | 4 | 196 s | 1,190 | 0 | 18, for one report | 466 MiB |

The watcher's executions set the pace in both, so it extended most windows first, and probably never reached the limit on pending traces.

Later runs continued until every job was final, at load averages of 50 to 235 on 32 cores. In a *burst* the watcher has executed every job before the liar starts.
The slow link has 400 kB/s each way, from the liar's start.

| Lies | Validators | Link | Ended after | Final on a lie | Warnings |
|---|---|---|---|---|---|
| 40,000 with tiny traces | 31 | Fast | 420 s | 0 | None. The watcher took 1,442 MiB |
| 6,000 with traces of 27 kB, in a burst | 4 | Fast | 274 s | 0 | None. The watcher took 598 MiB |
| 48 with traces of 27 kB, in a burst | 4 | Slow | Under 200 s | 0 | None |
| 4,000 with traces of 27 kB, in a burst | 4 | Slow | Stopped after 1,200 s, with 475 still extended or disputed | 0 | 3,474 jobs were named. The link carried 3.6 traces a second |
| 40,000 with tiny traces, all claimed within 30 s | 4 | Slow | 309 s | 38,645 | `no job is protected`, from before the first was final. The watcher had read only 1,502 jobs, and named 960 |

40,000 of the largest traces with 31 validators would need over 80 GB of disk on one machine, and were not run.

**Wrong guess.** The timeout of a request first doubled up to 20 s. In virtual time, a claim then had no quorum 12 s after a partition had healed. It stops at 10 s.
