# The nightly command, and the files of a run

## Problem

A night was three commands. A script had to tell their failures apart by their text, had no way to stop waiting and export, and had to invent a run id
that survived its own crash. A run was one file, although insurers pay from their own accounts and banks limit a file's count and total.

## Where the command keeps its progress

| Option | State outside the ledger | Verdict |
|---|--:|---|
| A checkpoint file beside the output | 1 file | Rejected: a lost or restored file decides whether a run is made again |
| A run id from the time or the number of runs | 0 | Rejected: after a crash between the run and its file, the repeat makes a second run and the first is never sent |
| A fixed run id, and each step asks the ledger | 0 | Chosen |

A run without payments is not recorded, or a cutoff before the first settlement would use up the id. A cutoff such as `06:00` counts from the batch's
creation on the ledger. Counted from the command's start, a repeat at 06:05 would wait for a day.

## Several files

| Option | Sequence numbers and votes for 24 files | After a crash | Verdict |
|---|--:|---|---|
| One run per file | 48 in series, and 24 votes per approver | The repeat must find which runs exist, and must add none for jobs that have settled since | Rejected |
| One run that stores the limits | 2, and 1 vote | Nothing to find. But every reader must split it again, with the jobs, and no file has a digest of its accounts | Rejected |
| One run that lists each file's count and accounts | 2, and 1 vote | Nothing to find. An insurer verifies its own file alone | Chosen |

The pending run's header is rewritten with each chunk, and a file adds up to 70 bytes to it. So a run has at most 500 files: 35 KB, or 140 µs beside a
chunk's 16 ms. Files are filled in the order of the jobs. A best fit could save files, but would scatter consecutive jobs.

A payer is a text in each job. An index into a table of the batch would save about 10 bytes per job, and add a row that every reader of a job needs.

## The second opinion

A job that differs is held on the ledger, so that no other export pays it. A hold counts as the owner's decision, however, so a repeat after a crash would
report a complete night. A repeat therefore executes the held jobs again, and only those. Results of 0.00 and failures are executed too: a lie can withhold a payout.

## Measurements

One night of 400,000 payments from 20 payers, in 24 pain.001 files, on four validator processes. It is a development build, run once, on 32 shared cores with a
load average of 40 to 100. A release build is not measured.

| Command | Wall time | CPU time | Memory |
|---|--:|--:|--:|
| `settle`, from the last settlement to the recorded run | 33 s | | |
| `payment approve` | 24 s | 14 s | 0.8 GB |
| `settle` repeated, from the jobs file to the 24 files | 38 s | 25 s | 1.0 GB |
| `payment list` | 9 s | 5 s | 0.7 GB |
| `payment statement` | 13 s | 4 s | 0.7 GB |
| `evidence export`, of 289 MB | 36 s | 16 s | 1.6 GB |
| `evidence verify` with the 24 files | 19 s | 16 s | 1.3 GB |

These were taken when the first three commands still rendered files that they did not write, and the repeat still submitted the batch again.
Afterwards, at a load average of 114, `settle` of 40,000 settled jobs took 8.8 s, of which reading bank details for 400,000 beneficiaries is a part.
A second opinion on all 40,000, each of 7,415 steps, added 37 s and 0.46 ms of CPU time per job.

## Wrong guesses

- Repeating the submission seemed harmless, since it adds nothing. But it refuses an aborted batch, and the usual morning is a cutoff and then an abort of the rest.
  The recorded run then never got its file.
- A job in a run counted as done. With approvals, a retry then reported nothing to pay while no file existed.
- Only the wait for the jobs outlasted an outage. One during the submission ended an unattended night after 20 s.
