# Limits that no change can remove, and the last leads

**Problem.** The records of release 0.6.0 admit these failures, and testers left leads without a script. Each was examined for a fix. An argument below names two situations that
the deciding party cannot tell apart, or a finite resource.

## No fix is possible

| Limit | Why | What avoids it |
|---|---|---|
| slow-repair-loses-data | Any f+1 shards rebuild an encoding, and no fewer can: then f faulty validators could block a read, or every validator would store more. Whatever the redundancy, disks that fail faster than a link copies them lose it all. Only the owner can recompute a dataset | Wait for `storage` to be complete before the next wipe. The owner uploads its files again |
| saved-challenge-needs-funds | A receipt is signed before any block, so it can reserve nothing: one balance can get receipts for many bonds, and be transferred in the next block. A ledger that admitted them all would hold claims without bonds, which stall any job for free | `gerdt watch` reserves the funds of its own account before it signs |
| handshake-flood-blocks-starting-watcher, anonymous-reads-can-be-flooded, subnet-flood-blocks-peer | Before a credential is read, an honest connection has the same bytes and address as a flood. So any rule gives it 1/N of a finite capacity beside N others. [Two attempts](authenticated-connections.md#what-remains) only moved the flood | Use a credential, and connect before a flood. Filter the peer port by address |
| An account with 6,144 keys and as many times another's funds takes that one's connection | Connections are finite and identities are free. Any rank that the ledger can compute can be bought, and seniority is won by whoever connects first | `api.reserved_keys` |
| retired-keys-forge-history | A client with only the genesis sees two chains of valid certificates, and nothing in either says which was signed first. Timestamps are signed by the same keys. Forward-secure keys would need the same honest erasure as today's | Destroy retired keys, and keep a height file |
| fresh-client-needs-genesis-validator | Its only input is the genesis. If no address in it answers, it has nobody to ask | `validator_urls`, or host names that the operators keep |
| late-watcher-after-upgrade | The process is a released binary that cannot run the new rules. The ledger does not know independent watchers, so it cannot wait for one, and an unbounded wait would let anyone stop settlement | Upgrade it within the grace period, or be a verifier, for which windows do wait |
| One faulty remaining validator blocks a replacement among four | Three remain, and a new set of four tolerates one more fault. Two shards must survive that, so all three must hold theirs. The ledger cannot tell a validator that withholds its confirmation from one that has lost its disk | Replace the faulty one first |

watch-omits-batch-of-outage was [already fixed](bugs/watch-outage-hides-missed-batch.md).

## Overload, which stays open

`gerdt bench ledger` sent 300,000 transfers to four validators, in alternating runs at load averages of 80 to 270 on 32 cores. Only the CPU time means much there.

| Offered | Client | Saved in each second | Validators' CPU |
|---|---|---|---|
| 10,000/s | Unchanged | 9,689, 8,566, 9,293 | 130, 138, 121 s |
| 30,000/s | Unchanged | 9,786, 6,003, 7,708 | 147, 166, 154 s |
| 30,000/s, at a higher load | Unchanged | 8,219, 4,544, 5,217 | 148, 189, 173 s |
| | Reads no receipt of a write that only full lanes have answered | 4,637, 3,935, 6,172 | 181, 176, 154 s |

So a threefold overload costs a fifth more CPU for each transfer. Resends already back off, by five more blocks each time. In a profile, hashing for proofs was the HTTP threads' largest cost, at 18% of
the validator, which suggested the last row. It gained nothing measurable, and is not kept. A longer backoff and a narrower fan-out were not tried. They need a quiet machine.

## Leads

| Lead | Outcome |
|---|---|
| A follower that is behind reports `following` | [Fixed](bugs/lagging-follower-reports-following.md) |
| A repair gives up on an index | [Fixed](bugs/repair-gives-up-on-early-index.md) |
| The archive's repair is hedged like a read | It uses the [transfer budget](transfer-budget.md#the-largest-transfers), whose test covers its requests |
| `batch cancel` judges a refusal by one read | [Fixed](bugs/cancel-races-with-last-jobs.md) |
| A validator change took 188 blocks at an epoch of 50, beside a slowed validator | As specified: a handover that misses one closing period waits for the next epoch's (R11). Not run again |
| A job whose only claim is void waits for ever | By reading: it is queued again like any unclaimed job, so it waits only while no executor can take it, and its owner can abort it |
| `list_encodings` reads at most 24 rows | True by reading, and not run. It takes at least nine keys of verifiers with claims on one job, beside 16 lease holders, each with another commitment. The 25th encoding is then never checked, and expires. No payout reads it |
| Replays behind one download, 403 while catching up, deleted pages, a read through a lagging node, a cut-off watcher, a job that is partly `over_limit` | Fixed earlier, each with an entry in `bugs/` |
| `policy show --evidence` takes seconds | Not examined |
