# Results that nobody owed

## Problem

Seed 604 of the [independent check](independent-check.md) waited forever for a result. A whole replay had settled the job before its
verifier claimed, and the executor withheld. The cause is general: only a claim before finality created a duty to upload, and it bound
one worker key. Listing what creates, moves or deletes that duty gave these cases. Each is a test in `ledger/src/tests/result_runs.rs`.

| Case | Why no honest party owed the upload |
|---|---|
| A whole replay comes first, with a withholder, a bad encoder or no claim standing | Finality ended the verifier's run |
| The verification deadline expires: watchers down, deregistered or without funds for a bond | The same |
| One faulty watcher loses the verifier's only claim | Finality deleted its encoding |
| The verifier claims through `gerdt watch`, or across a large set change | The claim has no usable commitment |
| The watcher that committed dies or drains | The task stays with its key |
| The verifier's own encoding is overdue for `verification_blocks` | It was abandoned. The client also called the job stored, on the strength of the executor's bad encoding |
| Any of these under version 2 | The rows exist at activation |

## Options

Only the last was built. The others were rejected on reading the code.

| Option | Objection |
|---|---|
| D6 waits for the verifiers | P2 promises finality with every worker dead |
| Add the verifier to the executor's encoding | That encoding may be bad or absent, and the ledger cannot compute the right root |
| The replaying validators upload | Covers only the first case |
| A new task and transaction, outside the scheduler | Released workers cannot decode the task. A day's outage would put 40,000 runs on the watchers at once, ahead of the next night |
| Keep the verifier's run after finality, and admit its claim without a bond | Chosen. Slots, lease expiry and released watchers work unchanged |

An ordinary job writes no additional row: the reassignment timer exists only once an upload is overdue or past its backstop. Its
intervals double, so a long flood costs a verifier at most eight more commitments per job in the default week. The watcher that had the task
is suspended, and only the lease holder's claim is admitted. Otherwise anyone could end the run by repeating the dead watcher's claim.

The verifier also runs a job whose executor has stored an encoding, because only that run exposes a bad one. After a day's outage it
therefore repeats the night, behind all unsettled jobs. A watcher drops a result whose trace matches the leading one, so it runs the job
a second time if it then gets the upload.

## What the tests found

- Runs that a timer queued were not leased, because encoding timers fire after the block has scheduled its pools.
- `bench chaos --retention-blocks 300` (seed 802) found pending encodings 1,942 blocks old: their timer waited for
  `verification_blocks`. The last reassignment timer now deletes them, which leaves the timers that version 2 wrote as they are.
- Seed 37 of the new simulation exceeded its limit of 2,000 blocks. Each dead watcher that is still registered takes one lease, which S3
  doubled up to 64 times. Raising the test's limit was the first response, and the wrong one: with 20-minute jobs, a few dead watchers
  would use up the week of retention. A settled job's lease now doubles to at most 8 times, and the limit is 2,000 again. Seeds 0 to 3,999
  pass. Under version 2 the simulation finds an unstored result, which is a test too.

## The other limits of result storage

| Limit | Decision |
|---|---|
| No scrub | Fixed. Data files are permanent and may go unread for years, so damage could accumulate on every copy. At 4 MiB/s a week's 280,000 shards take 73 minutes (computed) |
| "Let repair finish between set changes" | Fixed in `validator-set approve`. One change was enough: V2 allows 100 validators to become 33, which hold one shard too few of every result. A ledger rule could bound the shrinking, but cannot see repair, and would block an emergency change |
| Unauthenticated offers | Left. The one who gains from suppressed reports is the withholder, which can sign. It gains one execution fee, and the backstop and forced transfers still store the result ([upload deadline](upload-deadline.md)) |
