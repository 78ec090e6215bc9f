# The upload deadline

## Problem

R3 made an upload overdue `base_lease_blocks` after its claim, and R4 then paid its fee to the verifier. On 100 validators, 20% of the
uploads of a calm night and 90% of an attacked one were overdue although their executors were honest: validators were saturated, or
refused uploads to protect block execution. Each also made the verifier upload a duplicate. Without any load, f dispersers that confirm
and discard results have the same effect: a worker waited 24 blocks after each, so four in a row outlast a devnet's 80 blocks.

## Options

Only the last was built. The others fail on the stated counterexample.

| Rule | Counterexample |
|---|---|
| A longer deadline | Any length is outlasted by a longer congestion |
| Count `drained` bits (T4) | They say that a lane had room. Uploads are in no lane |
| One "room" height per validator, of which the (f+1)-th largest counts | f validators withhold their acknowledgements and one honest disk is full. The others have room and hold their shards, yet the upload expires |
| Reports per encoding, overdue at 2f+1 | With f silent, a withholder sends one shard to one honest validator and is never overdue |
| Reports per encoding, overdue at f+1 | Chosen. A validator that holds its shard never reports, and nothing is sent while nothing is missing |

f+1 reports contain only one honest one, which puts four demands on the rest of the design.

- **The worker must reach every validator within a period**, and pass f liars. One after another that takes f x 24 blocks. So the fan-out
  doubles, and a validator that holds its shard declines, which keeps the doubling from multiplying transfers.
- **A worker's own queue must not count against it.** A validator with room cannot tell a withheld result from one that is 20th in line.
  It therefore times only the worker's oldest.
- **"Oldest" means oldest pending.** The first version timed the oldest *missing* result. If one validator has room and the others refuse,
  it holds the first result, the worker keeps retrying that one, and the second would have expired. Rereading found this; no test had.
- **An upload to f+1 validators only** leaves too few to report and, with f silent, too few to acknowledge. Validators rebuild their shard
  before they report.

## Cost

A withheld result reaches the verifier after at least 3 x `base_lease_blocks` instead of one, and after 30 during congestion. Payouts
do not wait for it (C8).

## The backstop

At first the reports decided both who may upload and who earns the fee. That was a regression against 0.1.0: whoever suppresses the
reports keeps the verifier from ever storing a withheld result. One 16-byte offer with an unreachable `min_height` per validator and period
does so, and so does one bad encoding that f validators keep pending. Reports that came after `verification_blocks` even deleted the
encoding in the block after the verifier got its task.

| Option | Verdict |
|---|---|
| Count only signed or costly refusals as congestion | The withholder is a claimant and can sign. It adds a signature check per offer, and misses the bad encoding |
| A plain-height deadline that also moves the fee | The verifier is usually the submitter, and would earn fees by causing congestion |
| A plain-height backstop that moves only the task | Chosen. A withholder that suppresses reports is paid, for a correct execution whose result does get stored |

The backstop is 30 minutes because the attacked night at 177a5a3 took 554 s, and a duplicate upload would add to such a load. It
includes the job's run time because the reports' deadline now does too, for a restarted worker; otherwise every withholder of a long job
would be paid. It reuses the encoding's timer row, so an upload that is stored before the backstop reads and writes as many rows as before.

Having the task is not enough: repeated offers can keep all capacity reserved, so that the verifier's offers mostly time out. Accepting
offers without a reservation would let a stalled validator accept hundreds at once. Instead the uploader sends one unannounced result per
four complete rounds, which an upload that succeeds never reaches. This was not measured on 100 validators.

## Not fixed

- **A badly encoded result earns its fee.** A sound rule needs f+1 validators to decode whenever the verifier commits to another root. That
  is 68 MB of downloads per 2 MB result at n = 100, which a verifier could demand for every job at no cost. It would need its own bond and
  a fee that waits for the verdict, to deny at most 1.00 to an attacker who saved nothing.
- **Data files are never deleted.** Counting a file's unsettled jobs and deleting it one retention after the last is a small rule. But
  `evidence export` includes the file, for a batch of any age, and nobody can recompute it.
