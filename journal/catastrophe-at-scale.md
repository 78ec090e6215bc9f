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
| 18 s of windows | The caps had been measured on a loaded machine, at 0.4 times the workers' rates | The caps are measured on the slowest worker |
| 9 s before the workers were busy | 2.7 s of reads and checks, then four writes in series at 1.1 s each: programs, batch, event and first jobs | None. Programs are new only on a first night |
| Validators at 100% for 30 s | Two convicted liars kept their leases, lost 2,980 games on eight cores each, and 412 of those games expired into replays | A conviction lowers the account's allowance |
| Watchers 68 to 87% busy | They ran out of leases | See [the catastrophe](catastrophe.md) |

Nothing on 32 cores had shown the first row: with 7 validators the harmonic sum of the shares is small, and all acknowledge in the same block.
