# One payment per job across batches

## Problem

In release 0.3.0 a run was exactly-once within its batch only. An operator whose night looks stuck submits the
file again under a new batch id. Both batches settle, and both export, with different payment ids, so the bank
cannot detect it either.

The second file may be reordered or partly the same, two machines may export at once, and the first batch may
have been exported by 0.3.0. The copy must still pay what the stuck batch has not, so refusing the submission
is no answer.

## What makes two jobs the same

The fingerprint covers the job id, beneficiary, input and data file. A false match leaves a visible `duplicate`
that one command releases. A false difference pays twice. So every field that an operator may change for a retry is
left out: the limit, `step_limit`, `expected_steps` and memory.

My first choice included the program. That misses a model that was rebuilt because it was too slow, and every
built-in workload, whose ELF file changes between releases. The price is that two models with equal ids,
beneficiaries and inputs need `--all-duplicates`.

## Options

Only the last was built. The others were rejected on the arithmetic, for 40,000 jobs a night.

| Option | On the path to finality | Export | Verdict |
|---|---|---|---|
| Compare `jobs_digest` | Nothing | Constant | Misses a reordered or partial file |
| An index row per job at submission or settlement | A random-key write per job | Constant | Slows every night, and also indexes jobs that never pay |
| The client reads the owner's earlier batches | Nothing | 0.6 s per earlier night, so 4 minutes after a year | Unbounded. With a time window it is bounded but wrong beyond the window |
| Runs publish sorted 8-byte fingerprints, which clients read | Nothing | 320 KB per earlier night, 117 MB after a year | Unbounded; needs a compare-and-swap between exporters, and trusts them |
| The client sends the index rows | Nothing | 640 KB in several transactions | A run can be half recorded. Earlier runs need a backfill by some client |
| The ledger checks a recorded run over the next blocks | Nothing | One lookup and one write per paid job | Chosen |

The transaction still only fixes a range of heights. The check then visits the batch, 8,192 jobs per block, and
publishes the run after its last job. One owner's checks run in order, which decides every race. Activation of version
4 queues one check per exported batch, ahead of any new run, so the backfill is the same code.

## Details that a first draft had wrong

- Deleting the duplicate mark at a release lets a reader combine an old decision with the missing mark, and see the job
  in an old run. Marks are now permanent and keyed by payable height.
- With new runs in the old table, a 0.3.0 client would ignore the marks and write duplicates into its file, and a
  version 1 evidence bundle would prove that file. Checked runs have their own table, so such a client fails instead.
  The table also tells which runs paid a wrapped negative payout.
- One queue for all owners lets a 1,000,000-job batch delay every export by 123 blocks per run. Owners now take turns
  of 1,024 jobs, and a run pays a fee per job of its batch.

## Cost

Batches of 40,000 jobs on a local network of 4 validators, optimized development build, one run each. The machine was
shared: its load average on 32 cores is given, and the second set is several times slower for that reason alone.

| Command | Paid jobs in the index | Load | Seconds |
|---|---|---|---|
| `payment list`, 24,420 payable | 7,579: one page | 57 | 0.6 |
| `payment export`, 24,420 payments | 7,579 | 57 | 2.5 |
| `payment export`, empty run | 31,999 | 57 | 2.6 |
| `payment export`, repeated | 31,999 | 57 | 0.5 |
| `payment list` of the shuffled copy, 32,001 lookups | 31,999: a proof per job | 190 | 8.3 |
| `payment export` of that copy: 2 payments that the first batch held, 31,999 duplicates | 31,999 | 190 | 15.2 |
| `payment export`, repeated | 32,001 | 190 | 1.4 |
| `payment release --all-duplicates` | 32,001 | 190 | 5.8 |
| `payment export` after that, 31,999 payments | 32,001 | 190 | 4.9 |

An empty run takes as long as a full one, so the check costs its 5 blocks and not its computation. A validator spent 0.7 s
on the last run, or 17 µs per job, and 2.3 s on the run that marked duplicates.

Once an owner's index exceeds one page, the client's lookups are the largest part of an export. They serve the
preview and the bank checks, not correctness, and grow only with the logarithm of the history. An export that passes those
checks for every candidate could skip them; that is not built.
