# What a transaction can cost

## Problem

Leaders fill each lane up to an estimated execution time. Every action without a job was estimated at
10 µs. A 132-byte ELF that declares 4 MiB of code made the ledger allocate and fill those 4 MiB, and a
block of them halved the block rate.

## The other worst cases

They were found by reading each action's effect, and are now tests.

| Transaction | Work | Old estimate | Now |
|---|---|---|---|
| ELF that declares 4 MiB of code | Decoding the code | 10 µs | Removed: the ledger needs only the commitment |
| ELF whose 32 segments all map the whole file | 64 pages from 1.9 KB, 4 MiB from 128 KiB | 10 µs | By the pages that its length allows |
| A last chunk of one byte | Reading and hashing 4 MiB | 10 µs | Any chunk is charged as the last |
| A challenge by digest or with one segment | Two 33 KB traces and a 64 KiB input | 100 µs | 700 µs |
| The acknowledgement that completes a quorum | Up to 4,096 encodings | 10 µs | 40 µs each, shared by the missing acknowledgements |
| `AddJobs` with 8 verifiers | 9 runs per job | 80 µs a job | 290 µs a job |
| The attestation that settles a flooded job | Its first claims | 80 µs | 400 µs |
| The approval that completes a quorum | A pairing per validator | 10 µs | 2 ms per validator |

Higher estimates alone would have made a new fault: shares of a lane were in bytes, so 100-byte uploads
would have used the whole budget before another account's second transaction. A share now counts time too.

## Keeping it true

| Option | Decision |
|---|---|
| The leader applies transactions while it selects them, and stops by the clock | Exact, but it executes each block twice and delays the proposal. Not built |
| A timed test per action | Flaky on a shared machine |
| **Meter rows and bytes in every ledger test** (chosen) | Each transaction that a scripted test applies must stay within its estimate. It found the attestation, which reading had missed |

The meter does not see hashing, so pages are counted by a test of their own. Voters hold a Byzantine
leader to [a looser limit](bugs/voters-ignore-block-cost.md).

## Manifests without bytes

Each pending manifest made every validator ask all others for its first chunk, through two permits in
order of arrival. With one frozen peer each such search lasts 15 s.

A validator now searches only if it holds a chunk or another has acknowledged the file, and the two cases
have separate permits. That is not enough: a junk file can have one real chunk of one byte. So an
uploader whose first round has not finished after 10 s sends the whole file to one validator, which
acknowledges it without a search. Sending it whole from the start was rejected, because 99 validators
would copy 256 MiB from one.
