# The order of a storm's replays

## Problem

With 100 validators and 33 censors, release 0.5.0 ended half of 5,000 silent disputes after 305 s, and the last after 396 s. The targets are
100 s and 200 s. It counted 101,523 whole replays, which looked like waste.

## Roofline

Each dispute needs 34 attestations, and 67 validators give them: 2,537 replays each. These figures follow from the jobs of
`gerdt bench jobs --job-count 5000 --result-bytes 1024 --seed 7101`, with each lie at a uniform step.

| Stride | Whole replays by D6 | Steps per honest validator | Start states for 34 members | Hashed states per execution of all jobs |
|--:|--:|--:|--:|--:|
| 2^28, kept | 3,247 of 5,000 | 5.0 x 10^11 | 222 GB | 11,360 |
| 2^27 | 1,683 | 3.4 x 10^11 | 341 GB | 20,359 |
| 2^26 | 1,102 | 2.2 x 10^11 | 464 GB | 38,361 |

So the whole replays are no waste: two thirds of the jobs are shorter than one segment with its state. Nor are there many duplicates. A storm of 600
disputes on 16 validators with 5 censors completed 5,330 replays, where equally fast validators need 5,236, the censors' included.

A replay cost about 0.1 s on the wide-area validators, and they have 1.15 of their two cores idle. That makes the floor about 230 s, after 23 s for the
challenges and G. States take 27 s of a link. **The last dispute cannot end within 200 s on that hardware at this stride.**

Hashing takes 7.4% of `stencil`, 1.8% of `scatter` and 1.0% of `montecarlo` in one run of `gerdt bench vm`, or 2.1% of an even mix. Half the stride
would save 31% of the replayed steps, but add about 1.7% to every job, above the limit of 1%. A job of 20 minutes has a stride of a 1,024th of its steps in any case.

## Why all disputes ended late

A backup served its own committees of the next 1,024 blocks first, but a storm requests all its replays within ten. So no backup started before two
thirds of the storm's time had passed, and nearly every committee has a censor.

A model of the queues has 100 validators with two slots, whose speeds differ by up to 2x, these jobs at 0.13, 0.25 or 0.5 ns per step, and 1.2 s until an
attestation is visible. It has no start states. Each cell is the median and the last certificate in seconds.

| A backup's delay in later requests | Short replays first | No censors (floor 87) | 33 censors (floor 132) |
|---|---|--:|--:|
| The whole storm, as before | No | 65, 93 | 113, 138 |
| 64 plus up to 512 | No | 60, 116 | 81, 154 |
| 512 plus up to 2,048 | No | 57, 100 | 87, 142 |
| 1,024 plus up to 4,096 | No | 61, 96 | 99, 139 |
| 512 plus up to 2,048 | One request per 2^16 steps | 47, 103 | 73, 144 |
| **The same (kept)** | **Per 2^15 steps** | 42, 107 | 62, 148 |
| The same | Per 2^14 steps | 39, 114 | 55, 154 |
| 1,024 plus up to 4,096 | Per 2^15 steps | 43, 101 | 70, 143 |

A short delay wastes the backups that start while the deciding attestation is on its way. The kept order cuts the median by 45% and costs the last dispute
7%, or 15% without censors. The validator, unlike the model, ranks replays of over 2^28 steps equally, which bounds their wait.

A whole replay that R adds to a pending segment now also waits for the recomputed segments. Both used to start on the first idle core, although the
segment is shorter and already has attestations. That change was not timed alone.

Other attacks, in three alternating runs with four validators on one machine at load averages of 90 to 150. The binaries also differ in unrelated commits,
and no playing dispute was replayed.

| Seconds of `gerdt bench` | 0b079659 | db232e78 |
|---|---|---|
| `flood --strategy silent --steps 3000000000 --kernel montecarlo` | 8.0, 2.8, 4.3 | 4.3, 2.8, 2.2 |
| `storm --strategy play --sybils 500 --min-steps 1000000 --max-steps 100000000 --executors 4` | 20.7, 14.9, 12.3 | 20.4, 17.4, 18.1 |
| That storm's CPU time on validators | 18.0, 16.2, 17.6 | 20.1, 17.1, 17.7 |

Not built:

- Committees without the validators that never attest. All replays are requested before any validator has failed to attest one.
- Ranking supplied states too. They go first because they hold memory, and a refused supplier returns only after 30 s.

## Liars that cannot keep up

In a catastrophe of 120,000 jobs on the same network, blocks slowed from 0.28 to 0.38 s for half a minute. Two executors had lied on 2,980 jobs. We suspected
lost moves or preempted watchers. But the watchers computed for 0.6 s of games that took 10 to 17 s, while a liar's eight cores were full. At least 412 games outlasted
the devnet's G of 20 s, and their replays took 22 s of each validator's CPU. Block execution was up to 1.5 times slower meanwhile, despite the replays' niceness.
The production G is 120 s.

A convicted executor registers again and keeps its 512 leases. Commit fd4a58c8 halves its allowance twice per
conviction. It was reverted without a measurement: a liar evades it with new accounts or by lying on fewer than half of its jobs, and the liars of
`bench chaos` would get no job after their first batch. It would help against a faulty machine, once that check has liars that change accounts. [A later rule](convicted-executors.md) does that.
