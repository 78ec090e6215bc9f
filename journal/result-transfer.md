# Moving a night's results

## The problem

On the reference cluster, 40,000 results of 2 MB without compute were paid at 53 s (39 s without results) and stored at 156 s. In the
attacked night a validator's tunnel took a quarter of both cores, and block execution took three times as long at the peak. Uploads
cost workers 0.2 of the compute floor in the kernel. [Pacing](night-at-scale.md#version-4) had only traded one target for the other.

Each validator must receive 40,000 shards of 59 kB: 2.35 GB, or 19 s at 1 Gbit/s. With [dispersers](results.md) it also receives
0.8 GB of results and sends 2.35 GB.

## The experiment

31 two-core validators at 1 Gbit/s in three sites 100 ms apart, 2,000 executors and 120 watchers on 15 eight-core machines, and 40,000
results of 650 kB without compute. A shard's size, a validator's shards, bytes and uploaders, and a worker machine's bytes and
connections are then those of the full cluster. Acknowledgements and votes are fewer. One run each, of the commit "Let workers send
shards straight to their holders", which has both designs.

| Uploads | Paid | Export | Stored | Stored after the last payout |
|---|--:|--:|--:|--:|
| Direct, at once | 59.2 s | 4.8 s | 68.7 s | 9.5 s |
| Held, then through dispersers | 33.6 s | 2.8 s | 107.6 s | 74 s |
| Held, then direct, 4 shards per request | 36.9 s | 6.1 s | 74.0 s | 37 s |

A fourth run, with 10 shards per request and a window of 40 MiB, was cut off by our script after 34,600 shards. It had moved about
1,350 a second, like the third, so the number of requests is not the limit.

## Holding (R10)

Holding alone pays 22 s earlier and stores 5 s later. A validator's cores are the limit either way, so the rule only orders the work.

| Rule | Verdict |
|---|---|
| Validators pace dispersals while blocks are late | Built earlier, and removed. Blocks still took 0.38 to 0.42 s, and every refused worker widened its offers to all validators |
| A low priority for storage threads | Already so. The network's CPU time and the link's queue have no priority |
| Hold while the worker has leases | Workers go idle just when the last windows run, so all bytes would arrive then |
| Hold each result for a fixed time | A night of real length would gain nothing, and a crash would lose more results |
| Hold until the batch is settled, within a period from its creation | Chosen. It needs one row, and no state at the worker |

The period is one block per 32 jobs, so small batches are unchanged. It ends within 10 minutes under the production rules, before the
first 20-minute job does: such a night produces 3 MB a second, and needs no hold. R8's deadlines start after the period. Otherwise the
first results would become overdue while they are held, and be executed again. No run had an overdue result.

The direct transfer doubled the export's time, so workers now wait one more block per 3,072 settled jobs. A worker reads the batch less
often the more jobs are unsettled, because each read costs it a certificate check.

**The hold failed under preemption.** It was built for 2,000 workers with 20 short jobs each. In the catastrophe a worker has 18,000, so holding 128 saved 0.7% of the
transfers. But those were its first and longest jobs, about 100 s of all eight cores, and a kill lost them. Executors recomputed results for 55 to 110 s after their last
lease, about a tenth of their work. Now a result also counts by its job's steps, and the first that does not fit releases its whole batch. A kill then loses at most 2^35 steps of held results
per process, which is 17 core-seconds of those jobs. The 20 jobs of the first case have 1.9 x 10^10 on average, so most of those workers still hold all. Neither night has been timed with this change.

## Turns on idle cores

The hold wasted the end of a night. In the brief's night on 100 validators (commit 470154bc), the workers' cores were 90% busy until 140 s, and 85% idle from then to the last payout at 208 s,
while disputed jobs waited for their second windows. The uploads then competed with the export, and the last result was stored at 304 s, 86 s after the payment file.

| What that run's uploads cost | Measurement |
|---|---|
| The workers' cores | About 12 s of all 192, half of it in the cluster's tunnel. Coding is 3% of the busy time, and copies are 6% |
| A typical validator | 35 s at 70 MB/s, with two cores 92% busy. Blocks were 4% late |
| The tail | One honest validator took 80 s, with its cores 98% busy or stolen. Beside 33 censors every honest one is needed |

So the hold has two benefits, and each has its own condition: a worker's cores must be idle, and the validators' rate must be bounded.

| Rule | Verdict |
|---|---|
| No hold, or a fixed low rate from the first claim | The 12 s come out of executions and checks, which precede the last dispute and so the payment file |
| Release each result when its job is final | Three quarters become final within 30 s, while the checks still use every core |
| Release when the worker has no lease | Executors end a minute before the watchers on the same cores |
| A low priority for the uploads' threads | Most of their time is the kernel's and the tunnel's. A starved sender also wastes its reservations |
| Release when the machine is idle | All machines become idle together, and the validators are saturated during the last windows |
| A turn for each result, by its job's index | An even rate without randomness, but one shard per request: four times the requests |
| A turn for each worker at a random phase, skipped on a busy machine | Chosen. It needs no coordination, and where no core is ever idle it is the former hold |

The rate of 50 MB/s takes 47 s for that night, which fits the window of 60 s. In one run of faa0180e on 100 validators, every result was stored before the payment file.
That came at 203 s, beside other changes, so the turns' own effect on it is not known. A night whose last window runs beside its checks has no idle time, and its results still follow the payment file.

**Coding three times** stays. The verifier's commitment saves f+1 validators a download each (R12). Keeping the executor's shards would triple its cache, to save under 3% of an upload's CPU time.
Both commitments together are 1.6% of that night's compute, by calculation. A request's body is now written from the queued shards, which saves one of four copies in the process.

## Direct uploads

We had rejected them for their 200,000 connections and 4 million requests. That was wrong twice. Held results share requests, and the
cost is per byte and packet, not per request. The workers' machines were two thirds idle while they sent 170 MB/s each.

- **Offers.** 2,000 workers start together, with ten times as many flows as packets fit on a validator's link. So a holder admits
  24 MiB at a time, in order of arrival. Its reply also says what it lacks, which replaces the doubling search for an honest disperser.
- **A queue per holder.** The experiment sent one batch to all holders and waited up to 15 s for the last. A frozen holder would
  have stalled every worker for that long. With queues in one 64 MiB pool, it only keeps its own share.
- **Slow links.** Full batches to all holders need 13 Mbit/s to beat their timeouts, and would fail forever below that. A queue
  therefore sizes its batches for 3 s. After two failures the worker also uses a disperser, which needs a third of the bytes.
- **Repair.** A slow validator began to rebuild shards that were still queued for it, at 34 times their size. It now defers repair
  while offers wait.

Dispersers remain for that fallback and for workers of 0.3.0. They use the same queues, so their own queues, capacity and pacer are gone.

## The ledger's part

- Held results are uploaded in no common order, so the 64 encodings of an acknowledgement group are at different stages. A leader charged
  all of them as the most advanced one. In a model of 100 holders with up to 6 s of skew, that estimated 56 s of block time for a
  night's tallies. Charging each encoding by its own count gives 7.7 s.
- A held batch's jobs share one deadline, so deadlines are now bitmaps. That saves one row write per job at finality.

## With 100 validators

40,000 results of 2 MB, one run each. Other changes of the same day made the payouts faster; without results they took 23.8 s.

| Build | Worker machines | Exported | Stored |
|---|--:|--:|--:|
| A queue per holder, batches of up to 1 MiB | 48 | 26.8 s | 112.7 s |
| And each encoding charged by its own tally | 24 | 27.8 s | about 83 s, read from the blocks' log |

In the first run the validators' load fell at about 60 s. For the next 50 s, blocks were full by estimate with 8 to 30 acknowledgements
that mostly took under 30 ms. In the second the lane was rarely full.

The second run showed a mistake. The experiment had sent 4 shards per request, but the queues sent up to 11. With 2,000 workers an offer
then waits 20 s and is refused after 12. The forced uploads that followed exceeded the validators' memory budget, were refused too,
and were dropped. Holders lacked 1.3% of their shards on average and one lacked 16%, and their repairs sent 20 MB/s per validator.
Batches are back at 4 shards, and a busy holder gets its batch offered again ("Send smaller batches of shards, and offer them again
to a busy holder"). That change was not measured apart.

Storing at 45 s needs payouts by 20 s and a transfer at the link's rate. Here the validators' cores allow about two thirds of that rate.

## Where a validator's time goes

During the direct transfer, at about 80 MB/s. The host took another 0.28 cores.

| Part | Share of two cores |
|---|--:|
| The cluster's tunnel and its kernel threads | 31% |
| Storage threads, in the kernel: page cache, syncs and wake-ups | 13% |
| Storage threads, in the process: hashing and row reads are a quarter each | 7% |
| Consensus and execution, acknowledgements included | 14 to 17% |
| HTTP, of which copies are a tenth | 11 to 13% |
| Writeback and other kernel threads | 7% |
| Idle | 11 to 14% |

## Small results

An eight-core executor of the catastrophe produces 36 results of 100 KB a second, so a shard has 3 KB and no batch fills. Every block made it send an offer and an upload
to each of 100 holders. A sender now starts a partial batch to one holder at most every 20 ms times their number. A full batch, the first after a pause, and networks of up to ten validators wait no longer than before.

432 such results in 12 s to 100 mock holders on loopback, three alternating runs on a busy machine:

| Per job | Every 200 ms | Every 2 s |
|---|--:|--:|
| Requests | 22.2 | 3.7 |
| The sender's CPU time, ms, without the encoding | 1.82, 1.53, 1.57 | 1.03, 0.98, 0.98 |

We had guessed several percent of a worker's time, and it is 0.3% of a 228 ms job. The change stays for the validators, which get a sixth of the requests; their gain was not measured.
A result is stored up to 1.8 s later.

## Not built

- **Fewer copies.** All copies in the process are under 2%.
- **`O_DIRECT`.** Appending and syncing 400 MB took 496 to 523 ms of CPU time in writes of one shard, 368 to 387 ms in writes of five,
  and 122 to 192 ms with `O_DIRECT`. That is 2 s of a validator's 60 for a night, and at most 8 s by the profile. It needs a file
  system that supports it, and a bounded buffer in front of a synchronous device.
- **2f+1 shards first.** A result would be stored after 72% of the bytes if it had five spare holders. But it would then wait for nearly
  the slowest of its chosen holders, instead of the 67th fastest of all, and their speeds differ by a factor of two. The other shards
  must still be sent, because a repair costs 34 times as much.
