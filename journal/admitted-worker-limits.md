# Limits of workers that stay

Each was examined for a fix. None has one that is better than the limit.

**Workers outlast the revocation of a stolen admin key** (`stolen-worker-key-drains-account`). A key that posts bonds can lose them, so that part is inherent.
The ledger could end a worker's authority with the admin key that gave it, as it does for an enroller's. But it cannot tell a theft from a routine rotation, which revokes the
original key in just the same way. Every rotation would then stop the verifier's watchers, and a day later lies would settle as unverified. An enroller can authorize only executors, whose loss
is a delay. After a theft, `account keys` lists the workers, and [recovery](../docs/guides/recovery.md) has the steps.

**A bad encoding on which a verifier and an executor collude counts as stored** (`colluding-bad-encoding-counts-as-stored`). Only decoding shows it. For 400,000 results that is
[272 GB and 27 minutes per validator](true-storage-count.md#bad-encodings), twelve times the dispersal. A sample would not make the count true. The same two parties can have a wrong
payout verified, so an owner that distrusts its verifier names a second one, whose own encoding is then stored. `result get` recomputes the bytes in any case.

**A worker's height can go back after a power loss** (`worker-height-goes-back`). The fix is a sync before each reply is used: 2.5 a second in each worker, and 5,000 for the 2,000 workers of
one shared disk. A stalled disk would then also block every challenge, which has made lies final before. A sync in the background would only shorten the interval. A worker reports no
height to anyone, and the ledger refuses what it signs on an old state. Every command that shows a user a result syncs its height.

**One owner's late lease makes an executor's next lease late 15 s sooner, whoever owns it.** That keeps a hoarder from holding a batch's last job. With a flag per owner, a hoarder
would have a clean record with each of them. The lease expires no sooner, a job within its declared time still has 15 s to spare, and one claim on time clears the flag. S3 now states it.

**A worker charges no owner for loading its inputs, or for a core that idles while a lease awaits its claim.** Two attempts to starve a watcher with one thread through overstated times failed: the other owner's
jobs settled at a steady rate, probably because a refund cannot take an owner's lead below zero. A charge for idle time was written and discarded. Hoarded jobs and slow loads were not tried.

**A lagging last header can defer results for an epoch** stays a [known issue](bugs/late-handover-defers-results.md). Its fix would delete an approved set, on whose permanence consensus relies (V3).

`excluded-executor-stalls-batch` [is fixed](bugs/excluded-executor-stalls-batch.md).

## Two oracles that were too weak

- The model check of L5 accepted an excluded key's lease of any job that the ledger had marked as claimable. A ledger that opened jobs at once passed it.
  It now counts by itself how long the key has been excluded or suspended, and finds the planted fault `AbsenceOpensJobsAtOnce`. Its first version saw a suspension one block late.
- `VerificationDeadlineStays` also switched off C12 and W5, so nothing showed that a deadline alone must restart. It is now a single fault, which the model checker and
  the random adversary find through the new property "W3: deadline". The combination is `DeadlineIgnoresVerifiers`, and must still make a lie final.

Three tests of the worker had moved with the lending rules. One of them had lost its check of the block at which a lease becomes late, which
`an_execution_follows_a_later_one_from_the_block_after_its_late_height` restores. The virtual catastrophe's liars do move their funds to a new account after each exclusion, and its test demands over 1,000 disputes.
