# The catastrophe with 100 validators

## Questions that one machine cannot answer

On 32 cores, 100 validators take 19 cores for empty blocks, and loopback has no round trips. So these need separate machines:

1. What limits 400,000 jobs without compute on validators of two cores, 100 ms apart: a block's bytes, its budgets, the leaders' admission, or execution?
2. Does the catastrophe keep its ratio with 33 censors, and with a lost region, when 100 KB results cross capped links?
3. Do silent disputes end one after another when each replay needs 34 of 100 validators?
4. How long do blocks stop after a power loss on every validator, and after a partition that heals?

The smallest cluster that answers them has 100 validators of two cores in four sites, 49 workers of eight cores, and one client.

## First runs, at 2228be77

Sites are 100 ms apart, and validators' links have 1 Gbit/s. Each figure is from one run. An idle chain takes 35 to 40% of a validator's two cores,
of which the machines' network tunnel has about half.

### 400,000 jobs without compute

With 2,000 executors and 128 watchers on 128 cores, the last job was final after 121 s and the file was written after 144 s.

| Guess | Observation |
|---|---|
| Blocks of 1 MiB are the limit | Wrong. They averaged 600 KB and 1,650 jobs |
| The workers are | Wrong. They were 45% busy |
| Execution is | Right. A block took 160 to 310 ms to apply, 55 to 105 to hash and 25 to 65 to commit. Leaders lagged and shed the `general` lane |

The client also sent about 800 MB for 54 MB of jobs. It kept 64 chunks pending, the ledger took 2.5 a block, and a chunk that waits for 12 blocks is
sent to ten validators and then to all. The pending chunks now follow the time of their receipts, from 24 to 128.

### A catastrophe of 120,000 jobs with 33 censors

The floor was about 50 s. All jobs were claimed after 77 s, checked after 88 s and final after 106 s, and the last file came after about 190 s.
We stopped the benchmark while it waited for the last results, so it printed no figures.

| Loss | Cause | Change |
|---|---|---|
| 85 s of exports | The `general` lane held 2,000 acknowledgements of shards, and a block took five. Each validator repeated all its unrecorded bits every five blocks, and the estimate charged a repeated bit again. Blocks that were estimated at 400 ms took 6. An owner's transaction waited for one of each validator | A validator sends none while one is pending, and only a new bit is charged |
| 18 s of windows | Probably our genesis: its caps came from a loaded machine, at 0.4 times the workers' rates, and `watch_cores` counted one pool | The caps are measured on the slowest worker, and `watch_cores` counts both pools, as on one machine |
| 9 s before the workers were busy | 2.7 s of reads and checks, then four writes in series at 1.1 s each: programs, batch, event and first jobs | None. Programs are new only on a first night |
| Validators at 100% for 30 s | Two convicted liars kept their leases, lost 2,980 games on eight cores each, and 412 of those games expired into replays | None: [a rule against liars](storm-order.md#liars-that-cannot-keep-up) was built and reverted |
| Watchers 68 to 87% busy | They ran out of leases | [A proportional prefetch window](night-accounting.md#idle-cores) |

Nothing on 32 cores had shown the first row: with 7 validators the harmonic sum of the shares is small, and all acknowledge in the same block.

## Second runs, at e821b49e

These are other machines of the same kind. With all workers busy, a step took 1.75 times as long as on the first ones, although the two binaries
are equally fast on one machine. So differences between the two series are not those of the code alone, and no change was timed by itself.

### The whole catastrophe

400,000 jobs took 830 s, or 1.55 times the floor of 534 s. The `general` lane had no backlog in the blocks that we sampled. An export took 7 to 16 s.

| Second | Claimed | Checked | Challenged | Resolved | Final |
|--:|--:|--:|--:|--:|--:|
| 108 | 7,489 | 6,565 | 413 | 392 | 6,360 |
| 323 | 93,493 | 79,754 | 3,003 | 2,913 | 79,596 |
| 535 | 215,763 | 177,644 | 6,271 | 6,251 | 177,615 |
| 638 | 400,000 | 222,055 | 7,503 | 7,175 | 221,634 |
| 695 | 400,000 | 324,170 | 12,679 | 9,846 | 321,061 |
| 748 | 400,000 | 400,000 | 16,410 | 12,741 | 396,106 |
| 802 | 400,000 | 400,000 | 16,410 | 16,039 | 399,390 |

| Seconds | Where | What we know |
|--:|---|---|
| 96 | The executors end at 630 s | They were 67 to 94% busy for the first three minutes, while the longest jobs ran, and then fully. The floor omits erasure coding, uploads, and the runs and results that a kill loses. Their shares were not measured |
| 118 | The watchers end at 748 s | They were fully busy, and played 16,410 disputes. Half of those came in the last 110 s, when they also sent more bytes than the executors ever had: probably start states of escalated games |
| 66 | The last replays | The liars' cores were full, so their games outlasted G. Validators were at 98% |
| 16 | The largest export | |

**Wrong guess: a longer night would hide the ends.** Longest-first puts half of all jobs, and so half of all lies, into the last fifth of the night. The two liars
lost a bond for each of them and never lost a lease. So the reverted rule against liars addresses the two largest rows. It should be measured next.

### Without compute

The 400,000 jobs were final after 104 s and exported after 121 s. A block still had about 1,700 jobs, in 160 + 55 + 25 ms. A job's check waited at most 12 s
instead of 108. The client still sent 2 to 6 MB/s, so the adaptive window removed only about a third of the repeats.

### A power loss and a partition

170,000 such jobs ran beside 33 censors and 400 hostile executors. About 34 s in, every validator lost its unsynced writes and was restarted within 5 s.
At about 85 s, two sites were cut off from the other two for 10 s. Every payout was right, 4,279 lies lost, and no honest bond did.
The longest gap between blocks was 13.3 s, at the partition. The last job was final after 108 s. The export then took 21 s, and we did not find out why.

### The silent storm

At the timeout of 478 s, 827 of 5,000 disputes were still open, and about six ended each second. **That is worse than 8dea540**, whose last ended after 396 s on other machines in three sites.
Half had ended after about 300 s, as then. No outcome was wrong.

Validators had spent 16,708 CPU-s on replays, or 0.55 cores on each honest one. A sampled validator gave replays 43% of its two cores, the tunnel 20%, consensus and
execution 17%, and the API, with its 2,128 established connections, 13%. They received 211 GB of start states. The queue model of [the new order](storm-order.md) had
predicted 135 and 280 s: it assumed 1.15 idle cores.

We suspected the new order, and repeated the storm on the same machines with 0b079659, which has the old one. Each row is one run.

| Settled jobs, by seconds after the challenges | 110 | 220 | 330 | 450 |
|---|--:|--:|--:|--:|
| Old order | 405 | 861 | 1,352 | 2,338 |
| New order | about 600 | about 1,790 | about 2,950 | 3,970 |

So the order helps.

## The silent storm against 8dea540 on the same machines

A third cluster ran both in turn, once each, with the same jobs, 2,000 executors and 128 watchers. Neither had a wrong outcome.

| | 8dea540 | cce9042f |
|---|--:|--:|
| Seconds until a tenth, a quarter and half of the disputes have ended | 138, 255, 329 | 102, 167, 300 |
| Until 90% and the last have | 383, 498 | 534, 565 |
| An ordinary job's delay at p99, s | 3.4 | 4.5 |
| An honest validator's cores: replays | 31 to 39% | 28 to 34% |
| Its API thread: before and during the storm | 2%, 5% | 8%, 11% |
| The network tunnel; taken by the host | 16%, 14% | 17%, 16% |
| Start states received, GB | 158 | 221 |

So most of the difference to 8dea540's published 396 s was the machines. The last dispute is still 13% later, and the 90% are 39% later, for two reasons that we keep:

- The [new order](storm-order.md) ends short replays first, so the long ones come last. Its model had predicted 7% for the last.
- Every worker now keeps an [established connection](authenticated-connections.md) to every validator, so that no flood can silence a watcher. 2,128 of them cost
  a validator about 6% of its two cores, which is a sixth of what replays get. One worker per machine would need a small part of that.

We did not find out why more start states were sent. On one machine with ten validators, both releases take the same time.
Validators were full throughout, and replays got a third of them. So the target of 200 s needs more cores, or fewer replays per dispute.
