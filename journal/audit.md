# Evidence bundles and the dashboard

Figures are from a development build on a shared machine: 4 validators, 4 executors of which one lies, and jobs
of 10^5 steps with empty results. Each was measured three times.

## A bundle is a transcript

A validator proves only its latest state, and 40,000 jobs take many replies, so no single root covers a batch.

| Option | Verdict |
|---|---|
| Pin one state at a validator during the export | Not built: it needs a new endpoint that lets any client hold old states |
| One proof per row | Not built: it cannot show that a run or hold is missing |
| Keep each reply with its certificate | Chosen. Settlements never change, and runs are read before holds, so non-decreasing heights suffice |

Export and verification run the same function over a live or a recorded source, so the file holds no query to forge.
For 40 jobs with 10 disputes it has 47 kB; export takes 71-78 ms and verification 25-27 ms.
For 40,000 jobs with 5,952 disputes it has 29.5 MB; export takes 1.7-2.0 s and verification 0.47-0.56 s.

Two traps appeared in the design:

- The client skips the certificate of a header that it has already verified. A Byzantine validator could thus put an
  invalid certificate into a bundle. The exporter checks each one and asks another validator.
- Genuine replies from after pruning prove that a job has no claims. The verifier therefore compares the claims with
  each job's `claim_count` and reports the difference.

## The dashboard aggregates in the process

Checking proofs in the browser would need a second verifier or a build step. The process instead reads the `Jobs`
rows at most every 2 s, reads specifications once, and sends totals and 12 rows. With 40,000 jobs in progress and
about 3,100 decided disputes:

| Request | Time | Reply |
|---|--:|--:|
| Totals, including the verified read | 163-279 ms | 3.6 kB |
| A page of a search that matches every job | 26-29 ms | 1.9 kB |
| One job's timeline | 8-10 ms | 1.4 kB |

## Checking payment files

The first check of a CSV file used the reader for spreadsheets, which skips rows above the header. A file with an extra
payment of 1,000,000.00 above its header was reported as matching. The kind of fault is a bank's parser seeing a payment
that the verifier's overlooks, and XML offers more ways: namespace prefixes, a second `PmtInf`, entities.

| Option for pain.001 | Verdict |
|---|---|
| Extract the transfers and compare them | Not built: it ignores whatever it does not know |
| Parse with a strict schema | Not built: a second description of the format to keep equal to the writer |
| Take only accounts and the date from the file, write it again, compare lines | Chosen. The cost is that the writer's output can never change for old runs |

A CSV file must now start with the exact header. Neither check would notice a replaced IBAN, which is the more likely
fraud, so `--bank-details` compares accounts with the auditor's own file.

## Formulas after a semicolon

The rule against a leading `=` assumed that spreadsheets split rows at commas. In a locale with a decimal comma they split
at semicolons, so the beneficiary `a;=1` starts a new cell with a formula.

| Option | Verdict |
|---|---|
| Quote every cell | Not built: to a parser that splits at semicolons, a quote after a comma is ordinary text |
| Insert an apostrophe, or start with a `sep=,` line | Not built: banks and `evidence verify` read the same file, and old runs must keep their bytes |
| Refuse such names in clients and, from protocol version 2, on the ledger | Chosen. Names that version 1 admitted stay as they are |

## Assumptions about libraries

| Assumption | Checked against |
|---|---|
| The store's batched hash is BLAKE3's keyed mode for one chunk | `IV`, `MSG_SCHEDULE` and the flags in `blake3/src/lib.rs`; a test compares every length below 1,100 bytes |
| A certificate is fetched only from the named peers, a repeated hint adds peers, and one that sends invalid data is blocked | `hint_finalized` in commonware-consensus's `marshal/core/mailbox.rs` |
| Storing equivocations is durable and keeps the other keys | `put_sync` in commonware-storage's `metadata/storage.rs` |
