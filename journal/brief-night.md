# Where the time of the brief's night goes

## Questions that one machine cannot answer

1. How long do the brief's night, both storms and 400,000 jobs without compute take after the fixes since 0.6.0, and what do the machines do meanwhile?
2. What is that night's limit? It needs the time of `batch run-local` on the workers' own machines.
3. Why do 2,000 executors use three times that CPU time?
4. What does each group of changes gain with 100 validators that are 100 ms apart?

The smallest cluster that answers them has 100 validators of two cores in four sites, 24 workers' machines of eight cores, and one client.

Three more questions need more disk than one machine has, and so seven validators, four workers' machines and a client:

5. Does a dataset of 20 GB upload, and do jobs that read it settle?
6. Is a catastrophe slower after a year of history?
7. Are 20 owners with their own models slower than with one?

## Method

The night has 40,000 jobs of seed 30101 with 2 MB results, under the production rules. 33 of the 100 validators censor. Their links have 1 Gbit/s, and sites are 100 ms apart.
2,000 executors and 192 watchers, of one thread each, share 192 cores. 100 executors lie and change keys, and 20 hoard. The genesis has `watch_cores` 192, and caps of 2.3 to 4.3 x 10^9 steps/s.

- **The floor** is both executions on all cores. Each worker's machine ran a 24th of the jobs with `batch run-local`, and the pool's speed is the sum of their rates.
- **The limit** adds one window of 60 s. The storage of results needs 19 s of a validator's link, and can overlap with both.
- **Shares of time** come from every machine's `/proc`, as in [the catastrophe](where-the-time-goes.md#method), and from `perf` on one validator and one worker's machine.

## After the fixes, at 470154bc

**218 s, against a floor of 90 s and a limit of 150.** One run, in which every outcome was right. Workers take their next job from the ledger, so the phases count jobs, not machines.

| Phase | Half, s | 90%, s | Last, s | Until the 90% | Why the last were last |
|---|--:|--:|--:|---|---|
| Submission | 13 | 15 | 15 | Everybody waits 9 s for the owner's reads and its four transactions in series | The fee allows 768 KiB a block |
| Execution | 63 | 79 | 97 | Workers: computing 86%, daemons 5%, the kernel and the tunnel 7%, the host 2%, waiting 0%. Validators are 58% idle | Probably the hoarders' leases |
| Check | 128 | 138 | 146 | The same. Watchers get a tenth of the cores until the executors have ended | No tail |
| Disputes, of 1,812 | 129 | 141 | 147 | A dispute takes 2.4 s | No tail |
| Final | 132 | 147 | 208 | | **Waiting: a disputed job's window starts again.** Workers are 85% idle for 59 s |
| Export | | | 218 | The owner's machine is 96% idle, waiting for round trips | |
| Stored | | | 304 | Uploads start at 208 s. Validators are then up to 92% busy: the tunnel 21%, the API 15%, shards 12% | A slower machine: one honest validator took 30 MB/s, and beside 33 censors all 67 are needed |

| A single job | Typical, s | Slowest 1%, s | Slowest, s |
|---|--:|--:|--:|
| From the ledger to its lease | 40 | 50 | 77 |
| From its lease to its claim | 11 | 38 | 83 |
| From its claim to its check | 66 | 95 | 111 |
| From its check or dispute until it is final | 1.2 | 62 | 99 |

**Wrong guess: the workers waste CPU.** They had seemed to use three times the jobs' CPU time, but that was estimated on another machine. On their own, `run-local` takes 8,614 CPU-s instead of about 4,000.
They used 1.3 times that for each execution. The largest parts of the rest are their daemons' polls, which take 4 to 6% of all cores even without jobs, and the disputes' second executions.

The same cluster then ran the other benchmarks once each, under the devnet's rules, with 2,000 executors and 128 watchers:

| Benchmark | Result | The machines meanwhile |
|---|---|---|
| 5,000 silent disputes, 33 censors | Half after 207 s, the last after 407 | Validators are full: replays 30 to 39%, the validator 22%, the tunnel 14%, the host 13% |
| 5,000 played disputes, 33 censors | 25 s. Ordinary jobs are 4.9 s later at p99 | Workers are 96% busy for 10 s, a third of it in the kernel. Validators are 30% idle |
| 400,000 jobs without compute | 120 s, of which the export takes 16 | **The submission takes 103 s, and no job waits for a lease.** Validators are 30% idle, and full blocks alternate with nearly empty ones |
| A dataset of 2 GiB, 33 censors | 141 s, or 14.5 MiB/s | The client's link is half used, in waves of 20 s |

0.6.0 had taken 247 s for the night, 300 and 565 s for the silent storm and 96 s without compute, on other machines. Only the last is worse, by the pacing of fees and a longer export.

## Beyond the tested sizes, at 470154bc

Seven validators of two cores, of which two censor, and 16 workers of two threads on 32 cores, with a liar and a hoarder. Links have no delay or cap. One run each, and every outcome was right.

| Run | Result |
|---|---|
| A catastrophe of 40,000 jobs with a floor of 75 s, after 365 nights; on a new network | 107 s; 104 s. The largest owner's export took 4.9 s; 1.9 |
| 20 owners settle 3,000 jobs at once, each with its own model; with one model | 94 s; 92 s |
| An upload of 20.1 GB in 150 files | 432 s, or 44 MiB/s. The client peaked at 348 MiB, and a validator at 156 |
| `settle` of 2,000 jobs that each read 64 KiB of one of those files | 85 s. Workers fetched only the packs that they read, and peaked at 598 MiB |

Nothing broke. A job of the last row counts 1.3 x 10^8 steps, nearly all for the two chunks that it reads: the manifest and its data.

## After the speed changes

A second cluster ran all later commits. `run-local` took 9,265 CPU-s on it at first, and 8,386 fifty minutes later, so ratios are uncertain by a tenth of the floor. Every outcome was right.
Old and new did not alternate here; [on one machine](speed-comparison.md) they did. Each change's own gain is in its entry.

| | 470154bc | faa0180e | 2164ef0b |
|---|--:|--:|--:|
| The night; its limit, s | 218; 150 | 203; 157 | 183, 195; 147 |
| The ratio | 1.45 | 1.30 | 1.24, 1.32 |
| From the file until every result is stored, s | 86 | -3 | -7, -9 |
| Silent disputes: half; the last, s | 207; 407 | 78; 258 | Not run |
| Played disputes: [an ordinary job's delay](storm-latency.md#later-runs) at p99, s | 4.9 | 3.7, 4.7 | 7.9, 8.4 |
| 400,000 jobs without compute, s; a validator's peak, MiB | 120; 1,163 | 78; 938 | 75; 782 |
| 2 GiB of data, s | 141 | 83 | 79 |

The faster night of 2164ef0b:

| Phase | Half, s | 90%, s | Last, s | Until the 90% | Why the last were last |
|---|--:|--:|--:|---|---|
| Submission | 8 | 10 | 11 | Everybody waits 5 s for the owner's transactions | No tail |
| Execution | 51 | 64 | 92 | Workers: computing 89%, daemons 3%, the kernel and the tunnel 6%, the host 2%, waiting 0%. Validators are 77% idle | Probably the hoarders' leases |
| Check | 114 | 123 | 128 | The same, and 1% waiting | No tail |
| Lies found, of 2,174 | 97 | 109 | 119 | | A new key's first lie looks like any claim |
| Final | 118 | 129 | 181 | | **Waiting for the last lie's window** |
| Stored | | | 176 | From 120 s, validators receive up to 420 Mbit/s, and are 40% idle | |
| Export | | | 183 | Two transactions in series | |

| A single job | Typical, s | Slowest 1%, s | Slowest, s |
|---|--:|--:|--:|
| From the ledger to its lease | 34 | 44 | 65 |
| From its lease to its claim | 9 | 35 | 72 |
| From its claim to its check | 64 | 99 | 112 |
| From its check or dispute until it is final | 0 | 61 | 63 |

### What stands in the way

| Seconds over the limit | Obstacle | Measurement |
|--:|---|---|
| 26 | The last lie is found at 119 s, not after the start and the floor | The checks end 35 s later than that: the daemons, the kernel and the host take 11%, 2,174 disputes execute their jobs again, and eleven processes share a core's caches. [Checking suspects first](night-tail.md) wins back 9 |
| 6 | The start | The sample and the transactions in series |
| 4 | The window's last blocks and the export | |

The window is a third of this night, and cannot shrink without weakening a promise. With jobs of 20 minutes it is 0.3% of the floor.

### The catastrophe

25 more workers' machines joined. Their pool took 85,537 CPU-s for the 400,000 jobs, or 1.8 times as long as [that of 0.6.0's runs](where-the-time-goes.md). One run each.

| | Seconds | Floor | Ratio | Disputes | The typical dispute, s | The last export, s |
|---|--:|--:|--:|--:|--:|--:|
| b970a1b6, 33 censors | 559 | 501 | 1.12 | 6,574 | 2.9 | 5 |
| 43d22ac1, 8 censors and a region lost at 250 s | 639 | 570 | 1.12 | 8,220 | 4.3 | 6 |

In the first, half of the jobs were final after 451 s, 90% after 529 and the last after 554. Honest workers computed for 91% of the time, spent 2% in the kernel, lost 1% to the host, and were idle or killed for 6%.
Validators were 57 to 74% idle. **The ratio fell mostly because the floor rose.** The two ends take 12 s instead of 25, but disputes and kills cost a share of the floor, so the excess is still about a minute.
