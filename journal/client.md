# The verifying client

## Problem

2,000 workers and every command must act on proven data only, and keep working when a third of the
validators lie. Proofs rule out invented data. They do not rule out a validator that is slow, frozen, or
acknowledges a transaction and drops it. A starved watcher misses its window as surely as a deceived one.

All timings below are from a release build with 4 validators on one shared 32-core machine whose load
average was between 35 and 325. Compare rows of one table; the absolute values are pessimistic.

## Which validators to ask

| Option | Cost | Verdict |
|---|---|---|
| f+1 validators per read | 34 times the requests; 68,000 connections | Not built |
| A random validator per read | A new connection per poll; a third of all polls meet a Byzantine validator | Not built |
| One home, replaced on evidence | One connection, and one probe per 10 s | Chosen |

The certified header's timestamp reveals a frozen home at no cost, but only if the local clock is right.
The periodic probe covers a slow clock. Without it, the test whose client is a day behind never ends.

## What "never backwards" means

Discarding every reply below the highest height at its *arrival* would starve any read that takes longer
than a block while a clone polls. The floor is therefore taken when a request is *sent*. Overlapping
requests are unordered, as their callers' tasks are anyway.

## Write outcomes

A transaction that every mempool refuses is in no block, so only its expiry can prove the refusal: 150 s on
a devnet. The client returns early once f+1 validators agree, with their reason, but as *unknown*. A test
funds the sender afterwards and sees the same bytes land.

Wrong guesses:

- `Duplicate` from a mempool was taken to mean that the receipt is on its way. A second transaction with the
  same action never gets one, so a resumed submission would have waited for the expiry. The client now waits 8
  blocks for a receipt, and callers check the state.
- Every first resend replaced the home, after 12 blocks. Concurrent writes then kept replacing honest homes
  too, and p99 inclusion with 10 censors of 31 was 6.5 s. The first resend is now after 5 blocks, and a home
  younger than 3 s stays. The gain was not measured here.

Receipts were first proven again at every block. They are now awaited by change. `bench ledger --rate 16000
--duration 8`, alternating:

| | Validator CPU, s | Transactions/s |
|---|---|---|
| Every block | 33.3, 33.2, 36.7 | 14,694, 14,836, 11,373 |
| On change | 31.7, 33.0, 35.1 | 14,960, 14,879, 11,461 |

That saves at most 5% of the CPU and did not prevent the slow third run.

## Bulk submission

40,000 jobs are about 5 MB, or 5 full blocks. With the round trips for creation and receipts the roofline is
about 8 blocks, or 2 s. For 400,000 it is about 13 s. Chunks are 64 KiB; the variable is how many are in flight.

| Chunks | 40,000 jobs, s | Blocks | 400,000 jobs, s | Views without a block |
|--:|---|---|---|---|
| 12 | 5.0, 5.6, 6.2 | 19-20 | | |
| 16 | | | 120, 118 | 6%, 4% |
| 24 | 3.3, 4.5, 4.1 | 12-13 | | |
| 48 | 3.7, 3.4, 5.6 | 10-11 | 134, stopped at 140 | 37%, 25% |
| 96 | 3.1, 4.1, 4.1 | 10 | | |

48 was the first choice, because it fills every block. But a full block adds 8,000 jobs, and on a large
state its view times out, which delays everyone's claims. 16 should cost the ordinary night about a second,
and is faster for the large batch.

The 400,000 jobs remain nine times above the roofline. The client uses 4 s of CPU; the rest is in the
validators, where the time per job is about three times that of the small batch. Their profile is flat:
allocation 20%, hashing 13%, then tree lookups and checkpoints.

## Every command

Seconds, three runs each. `submit` had 48 chunks in flight.

| Command | 40 jobs | 40,000 jobs | 400,000 jobs |
|---|---|---|---|
| `job show`; `batch wait` on a settled batch | 0.02-0.03 | 0.02-0.04 | |
| `batch submit` | 1.0-1.6 | 4.4-5.5 | 127 (one run, 229 MiB) |
| `batch submit`, repeated | 0.02-0.03 | 0.16 | 2.0 (one run) |
| `batch report` | 0.02-0.03 | 0.60-0.66 | 2.9-4.0 (unsettled, 514 MiB) |
| `batch run-local`, 25,000-step jobs on 4 threads | 0.01 | 3.1-3.4 | |

A read of more than 256 ranges later became concurrent, and adjacent jobs share one proof: a release of 40,000 payments had made 471
serial requests. On one busy machine it takes 2.8 s, where 0.2.0 took 3.8 s. Round trips are negligible there, and the change was not timed alone.

## Reading CSV

Of 67 generated variants of a jobs file, none was misread. One ordinary form, an extra remarks column, was
rejected. Unknown columns are now ignored when every optional column is present; otherwise `stepz` would
silently run the default length. `100,000` stays rejected: in much of Europe it is 100.

Output cells are not escaped with an apostrophe, which would change identifiers for scripts. Names that a
spreadsheet would evaluate are refused at submission instead.

## Planted faults

Removing the height floor failed two tests, and removing the periodic probe failed a third.
