# The night on separate machines

## Problem

One machine cannot show where a full night spends its time: 100 validators need 19 of its cores for empty blocks. So we ran 100
validators on 2-core machines in three sites 100 ms apart, with 2,000 executors and 384 watchers on 384 cores, and 40,000 jobs
with 2 MB results. Every figure here is a single run.

## First run (d6f28b6)

The batch needed about 5 minutes; we stopped it at 39,999 settled jobs. At the peak a block took 7 to 15 s, validators reached
1.5 to 1.75 GB, and no job settled until the last 30 s, because no leader set its `drained` bits.

We guessed that shards were crowding consensus out. That was half of it. With empty results, three of four views still ended
without a block while the batch was being added.

| Profile of one validator, share of its two cores | 2 MB results | Empty results |
|---|--:|--:|
| Consensus and block execution | 7% | 33% |
| Result storage | 15% | |
| HTTP | 12% | 2% |
| The machines' network tunnel | 35% | 9% |
| Idle | 28% | 54% |

A block that added 5,000 jobs and made 8,000 leases took 2 to 3 s to execute and commit on one thread. Allocation, freeing tree
nodes and point reads led the profile. Leaders and voters both waited for that execution.

## Changes

| Change | Its own gain | Entry |
|---|---|---|
| mimalloc | 1.5-2.5 GB to under 0.8 GB, 35% less CPU, on one machine | [state tree](state-tree.md) |
| Large blocks relayed as shards | 654-1,986 ms to 394-446 ms per 1 MiB block, simulated | [block relay](block-relay.md) |
| Each block applied once; a lagging leader proposes an empty block; heavy roots held back | not measured apart | |

With these (e135b89) the night took 235 s against a floor of 125 s, and 334 of 380 views had a block. Blocks still averaged 0.82 s,
the certified height once stood for 15.5 s, adding the jobs took 107 s, and a quarter of the uploads were overdue. Again nothing
settled until the last 15 s. We think that this is because empty fallback blocks and backlogs leave the bits clear, but did not
count the bits.

That floor was inflated: the allocator had disabled huge pages, which doubled the cost of these short jobs.

## With cheaper execution (177a5a3)

This commit has huge pages again, the [page cache of bytes](block-execution.md), and uploads that wait while execution lags.

Together they took the calm night from 235 s to 166 s, against a floor of 67 s; we did not time them apart on these machines.
Blocks averaged 0.64 s, the longest gap was 10 s and adding the jobs took 80 s.

The attacked night took 554 s and was right. Its 4,155 disputes took 299 s at the median, against 41 s for a storm of 5,000 on
an otherwise idle ledger: moves competed with claims and shards, games outlasted G, and replays then took CPU from validators
that were already the bottleneck. Nine uploads in ten were overdue, which pays their execution fee to the verifier although the
executors were honest. The upload deadline should count only blocks in which validators accept uploads.

## Storms

- The first storms seemed to take 3 and 6 minutes to land their challenges. They had landed: the client confirmed each with its
  own request, 5,000 round trips in series. Loopback had hidden this. It now reads them together.
- With 48 defenders, G (40 s on a devnet) expired before the games of 5,000 playing sybils did, and validators queued 3,300
  replays. With 2,000 defenders all 5,000 ended at one instruction in 41 s.
- In the silent storm one validator received 2.9 GB of states and replayed 2,856 jobs and 1,123 segments, and 326 replays were
  pending after 640 s. Those counts include the preceding storm, which overlapped it by about a minute. With committees of f+1 its
  share of 5,000 is 1,700. The likely waste is that committees widen after a fixed time, whatever the backlog.

## After 0.1.0

Seed 11 served for tuning and seed 12 for the published runs. The expected outcomes came from the 0.1.0 binary, so every night
also compares the new translator with the old. The changes were not timed apart on these machines; their own entries have what
was measured alone.

| Commit | New since the row above | Worker cores | Night | Adding the jobs |
|---|---|--:|--:|--:|
| 177a5a3 | | 384 | 166 s, attacked 554 s | 80 s |
| 5f4af03 | [Packed rows](block-execution.md), [bits from lagging leaders](latency.md), [offers before uploads](upload-deadline.md), [deferred replays](attacked-night.md) | 384 | 126 s, attacked 161 s | 74 s, 91 s |
| 26f7c96 | A cost budget per lane, huge pages for the heap | 899, on 1,000 machines | 100 s | 68 s |
| e137c1d | [The new translator](engine-trees.md) | 192 | 167 s | 13 s |
| 02f4541 | [One dialer per pair](peer-connections.md); links capped at 1 Gbit/s | 384 | 110 s, attacked 147 s | 19 s, 27 s |

At 5f4af03 we first blamed execution, at 10 to 15 µs per changed row. But validators were only 50 to 85% busy: claims used up
the block's shared cost budget and left 250 to 400 new jobs per block. On 1,000 machines adding was still slow for another
reason. Claims came back at once and have priority, and the validator that we sampled was 85 to 94% busy, moving 37 MB/s in and
30 MB/s out. One validator's machine lost its links during that run.

The other published runs: the silent storm at dc2af18; the floods of arity 16, the storms with censors, the rejoin, the 400,000
jobs and the seven nights at e137c1d; the rest at 02f4541. The playing, silent and one-staller floods ran at the same time.

### A floor that flattered us

With 192 cores the benchmark printed a floor of 144 s, by which 167 s meets the target. The client's machine had taken 61 s of CPU
for a sample on which the median worker took 42 s. Running the batch once on the workers' machines gave 110 s, and 57 s for 384
cores. We publish those. The earlier floors in this entry are the client's estimates.

### The misses of 0.2.0

| Miss | Cause | Attempts |
|---|---|---|
| Calm, 384 cores | 99% of the jobs were checked after 81 s, but the slowest was claimed 80 s after its lease, on a core that six processes share. Its window and f+1 leaders followed | Longest-first submission. Not tried: 2,384 real cores, or leases that follow a worker's measured speed |
| Calm, 192 cores | Checks ended after about 160 s. The floor leaves out commitments, snapshots, erasure coding and cache contention among 11 processes per core; we did not measure their shares | None |
| Gap with 33 killed | Each long gap spans two to four views: dead leaders in a row, and a quorum that needs the slowest of 67 saturated validators. The client saw 3.6 s with none killed. The 2.8 s of 0.1.0 was under a tenth of this load | One dialer per pair cut the simulated gap from 3.5 to 2.5 s |
| Ordinary jobs beside a playing storm | Their claims are included in time, so the delay is in the window. We suspect the 5,000 first challenges, which keep that lane's bit clear, but did not count the bits | A budget per lane: 13.7 to 10.6 s, with other changes |
| Flood of arity 2 | 57 moves in series need about 50 s | [Four rounds per pass](large-storms.md): 92 to 75 s |
| Linear cost | The state of 400,000 jobs probably outgrows the page cache, and 50,000 disputes [outgrow their lane](large-storms.md) | Watchers that ran ahead without bound made it quadratic; they no longer do |

## On one machine

The first attempt with 100 validators and 2,000 executors ended when no block became final for 21 s. The likely cause was 2,000
compute threads at the validators' priority. A devnet with over 16 nodes per core now starts its workers at the lowest priority, and
the benchmark repeats a submission whose outcome is unknown. The second attempt took 888 s with a longest gap of 17 s. Validators
used 8,665 s of CPU, executors 6,923 s and watchers 4,999 s, for 5,105 s of work. The other kernels and 2 MB results would need about
90 MB for each of 2,000 executors, which the machine lacks.

## Long jobs

At 5f4af03, with production rules, a liar on a 10^12-step `scatter` job lost in 138 s. A flood of 500 playing sybils on another such
job was far slower. After 45 minutes the one-core defender was 40% through the third round, because each early round replays much of
the job. It would probably have outlasted G (69 minutes) and been replayed. We did not see that: another experiment stalled the disk
for over 20 s, and the benchmark exited on an unproven write. It now repeats batch submissions.

With only the [new order of moves](flood-defense.md) (dd3edce on 0.2.0), the same flood ended in 2,952 s, all 500 at one instruction and
within G. That is three passes. The devnet's cache of 256 MiB holds about 15 snapshots, for which the model predicts 3.7. Release 0.2.0 ran
beside it and had eliminated nobody after 47 minutes. Of 14,728 ordinary jobs, p99 was final 16 s later than when calm and the worst 61 s:
the defender's leases expired twice. The pool yields to jobs only between moves, and one fifteenth of the job takes longer than a
short job's lease. We did not make moves preemptible.

## After 0.2.0

Prefetching halved the floor, so 96 and 192 cores now stand where 192 and 384 stood. The expected outcomes are still those of 0.1.0.

| Commit | Runs |
|---|---|
| c11c2a2 | Seed 11 on 192 cores: calm in 94 s, the first playing storm, and the first night with 33 killed, in 106 s |
| 8f006b8 | Rejoin and the silent storm |
| 931d33d | The nights of seed 12, the second playing storm, the second night with 33 killed (99 s), the floods and the transfers |

| Floor | Calm: 0.2.0, 931d33d | Attacked |
|---|--:|--:|
| 110 s | 167, 155 s | not run, 195 s |
| 57 and 54 s | 110, 92 s | 147, 138 s |

The target's "one dispute" is now the median of the attacked night on 96 cores, 15 s, where validators had time to spare. The median
on 192 cores, 39 s, would let that night pass, but would excuse the congestion that the target is meant to bound.

| Miss | Measured cause | Attempts |
|---|---|---|
| Calm, 96 cores, by 11 s | The sampled worker was idle for the first 5 s and then at least 94% busy until 151 s, so its work took 1.3 floors. The kernel had 5% of it while only watchers ran, and up to 31% during uploads. With 22 processes per core, 1,803 suspensions followed expired leases; with 11, none | [The core queue and S5](shared-cores.md) |
| Calm, 192 cores, by 10 s | All jobs were checked within 86 s, and the last windows ran on [slow blocks](shared-cores.md#with-100-validators) | The same; ranking watchers later; [cheaper blocks](linear-cost.md) |
| Attacked, 192 cores, by 10 s | Watchers get the cores after the executors, so 97% of the challenges came after 51 s. Only 48 disputes had ended at 93 s, when the checks were done, and all by 126 s. Their windows followed | [Turn hints](turn-hints.md), and a [minimum rate](storm-throttle.md) for the `dispute` lane. Not tried: checking earlier |
| Gap with 33 killed | [The slowest of 67 votes](failover.md). In the second run six survivors saw at most 2.0 s between finalizations, but the client 4.3 s between certified heights. It saw 3.5 s with none killed | Skipping dead leaders; following the slowest voter |
| Ordinary jobs beside a playing storm, in one run of two | Blocks took 300 to 340 ms at the throttle's minimum, and three had the `challenge` bit clear. The p99 is the worst of 96 jobs | [The throttle](storm-throttle.md) |
| Linear CPU time | [Evicted rows](linear-cost.md), and [escalations and polls](large-storms.md#linear-cost) | In those entries |

A later run overwrote the memory samples of the silent storm, so we repeated it on one machine with four validators and 32 executors
(85b34a4, 109 s). Each validator replays half of that storm instead of a third. The largest executor ended at 1,102 MiB, with a cache of 1,024.

Its memory maps showed a regression. Snapshot chunks are medium blocks, which [now come from glibc](validator-memory.md), but workers trimmed only
mimalloc. They now trim both, every 3 s, so a peak can still hold freed chunks. The largest executor's MiB, in single runs:

| Silent storm | 0.2.0 | Untrimmed | Trimmed |
|---|--:|--:|--:|
| 625 disputes, 4 executors: afterwards, peak | 375, 420 | 977, 1,079 | 279, 814 |
| 5,000 disputes, 32 executors | not run | 1,102, 1,184 | 1,033, 1,182 |

## Version 4

The same wide-area network with 384 worker cores and seed 41: a floor of 56.7 s. Times now end at the payment file. The three
builds are the code just before b93b345, cc24f0f and 73edd48.

| Build | Calm: settled, exported | Attacked: settled, exported | A dispute: p50, p99 |
|---|---|---|---|
| Version 4 as designed | 101, 116 s | 124, 149 s | |
| Short jobs in the file's order, checks before executions on shared cores, and a faster export | 97, 106 s | 113, 126 s | 8.3, 17.7 s |
| Dispersals paced while blocks are late | 92, 95 s; 80, 86 s; 76, 80 s | 99, 104 s; 92, 98 s; 96, 101 s | 3.8, 9.8 s |

The second row's three changes were not measured apart. Neither of the first two attacked runs counts: we stopped waiting for their
results, of which 2,425 were unacknowledged after 140 s in the second. Another paced attacked run took 101 s, but the machine of an
honest validator failed, which beside 33 censors left no quorum of acknowledgements; we ended it. A worker's machine failed during the 98 s run, which stored
every result by 244 s. A validator's machine failed during the calm run of 86 s.

**Pacing.** Shards saturate the validators' two cores and links, so blocks took 0.53 s. Windows count blocks, and so do leases, claims
and the export. A validator now disperses 1 MiB of results a second while jobs are unsettled and blocks are a third late. Blocks
fell to 0.38 to 0.42 s. The price is storage: the calm night's last result is stored at about 170 s instead of 141, and a tenth to
a third of the results pass their first deadline.

| Miss | Measured cause | Next step |
|---|---|---|
| Both nights | Few claims arrive in the first 15 s, while the batch is added and 2,384 workers fetch their first jobs. The checks end 15 to 25 s after the floor | Lease before the whole batch is admitted at a lower cost per job: [runs](job-cost.md) |
| The calm run of 95 s | All jobs were checked at 73 s, but C6 let about 245 windows close per block, and blocks were slow. The other two had no such tail; their samples probably declared less time | Faster blocks; a steadier sample |
| No compute: 39 s | The ledger admits about 1,400 jobs a second, so submission takes 29 s | Runs |
| Storage: 156 s without compute, where 0.3.0 took 100 | Every result crosses a validator's link twice, and waits for the payouts | Workers that send shards to their holders directly |

Honest workers were suspended 69 to 554 times a night, and never fined. With six processes per core, some leases are late.

Two `inundation` jobs of 4.1 x 10^12 steps (18 minutes) settled in 31.5 minutes under the production rules, with a cap that
validators had measured and approved. One executor lied about an `fmul.d` and lost in 87 s. The projection said 26.4 minutes, because it
omitted the second job's wait for a watcher's core; it now calls the ledger's rule.

A job of 5.3 x 10^12 steps with a declared rate and cap of 3.7 x 10^9 ran for 19.9 minutes and was paid after 25.0, as projected. Its lie
lost in 8 blocks. The native time was not run whole: it is 18 minutes by the engine's ratio, and 25 at a slower machine's native rate.

## Release 0.4.0

The wide-area cluster again, with seed 52. [The block pipeline](block-pipeline.md) has the two runs that led here: 119 s at 5175361, and
94.7 s before the [games of one liar](game-bursts.md) were reordered and the [shares of cores](worker-roofline.md) changed.

| Run at 5c0d391 | Seconds | Floor | Ratio | Stored | Honest suspensions |
|---|--:|--:|--:|--:|--:|
| Attacked, jobs 1; does not count | 90.9 | 60.2 | 1.51 | 130 | 1,459 |
| Attacked, jobs 2 | 92.6 | 60.8 | 1.52 | 133 | 1,525 |
| Attacked, jobs 3 | 90.9 | 59.8 | 1.52 | 142 | 512 |
| Attacked, jobs 1 | 88.7 | 60.2 | 1.47 | 136 | 629 |
| Calm, jobs 2 | 73.8 | 60.8 | 1.21 | 107 | 2,964 |
| The same with 33 validators killed | 73.6 | 60.8 | 1.21 | 108 | 2,286 |
| Attacked, jobs 1, on 1,000 machines | 58.0 | 23.9 | 2.43 | 116 | 3 |

The first run capped `scatter` at 9.5 x 10^8 steps a second, but the slowest machine ran it at 7.7 x 10^8. The later ones used 7.5. The
caps of the section above were never checked that way, and were probably too high too; so may those on 1,000 machines be. The floors were
measured once, before the nights, with equal parts on machines that differed by 2.1 to 2.5 times. A scheduler that follows their speeds
can therefore beat a floor slightly. The nights without compute followed the calm one on its network.

Suspensions rose from at most 554. Leases count blocks, which now come every 0.27 s instead of 0.4, and a late executor's next leases
are late sooner. We did not separate the two, or count the runs that they duplicated.

| Miss | Measured cause | Next step |
|---|---|---|
| Attacked, by 1 s | 99% of the checks end at 80 to 82 s, about 11 s later than when calm: disputes take 4 to 9% of the workers' CPU, and two thirds of them fall into the last 14 s. The last 1% take 3 to 6 s more, then a window and 2 s of export | Let a watcher run claimed jobs first; send an idle watcher's last claims to ten validators |
| No compute: 21 s | Blocks take 0.37 s, because [leaders admit four blocks' worth](block-pipeline.md#leaders-are-the-slow-validators). 5 s are serial round trips and the window | Divide pending claims among leaders; several claims in a transaction |
| Stored at 59 s | The transfer starts after the export and takes 36 s, where the links allow 19 | [Fewer copies](result-transfer.md) |
| 1,000 machines, by 12 s | The checks end at 45 s, 1.7 floors after their start; 25,000 of them fall into the last 11 s, near the ledger's limit under censors. One job then held the night for 6 s. We kept no logs of that run | The ledger's, above |
| 33 killed: 3.6 s | Not examined in this run. [Earlier](failover.md), runs of dead leaders and the slowest of 67 votes | |
| Silent storm | Validators were 98% busy, half of it in the kernel, the tunnels or stolen by the host. One attested 2,740 segments in 215 s, more than its share of 2,540, yet only 45% of the jobs had the 34 attestations that they need. So the work was spread over unfinished jobs. Release 0.3.0 finished in 240 s with 500 executors; we cannot say whether this is slower | After widening, let all validators take the jobs in one order; send each start state once |
| Ordinary jobs beside a playing storm | Blocks of refutations are 1 MiB, and took 0.35 s on average | Smaller witnesses |
| Transfers: p99 2.1 s, was 1.4 | Not examined. This run had 2,384 polling workers and 120,000 settled jobs, and blocks took 0.30 s | Compare with 0.3.0 on one network |
| Rejoin: 53 s, was 42 | Not examined. Our time limit ended the run after the validator voted, before its check of outcomes | The same |

The catastrophe and two more calm nights were prepared but not run.
