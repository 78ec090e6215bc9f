# Budgets for the translator

## The problem

A worker translates an owner's program on the job's thread. Nothing showed that this ends, and a translation cannot be cancelled. No hanging program was known.

## Options

| Option | Why not |
|---|---|
| A child process, as validators have | The code must be mapped at its final address and proven there, and a first job has dozens of translations. Not built |
| A thread with a timeout | A hung thread cannot be stopped, so each hostile program would keep a core. Not built |
| A limit on CPU time | The same program would be translated on one worker and not on another. Not built |
| **A count of work for each pass that iterates, linear in the graph** | Chosen |

The graph has a maximum size, so each budget has one. A translation over a budget is discarded like one that fails its proof: its instructions get trees of their own, and after a second failure are interpreted.

## The bound of each loop

We read every `loop`, `while` and unbounded iterator of the translator. A `for` over a collection needs no argument.

| Loops | Bound |
|---|---|
| Lowering until the signatures are stable | A budget |
| Liveness between trees | A budget |
| The proof's paths, divisions and tables | The existing budget of host instructions |
| The proof's guest steps, words and summands | A budget. They were bounded only for each path |
| Parallel moves | Now twice their number. The proof rejects unfinished ones |
| The graph, inlining, tail duplication, diamonds, folded addresses and jump chains | Constant limits on their sizes |
| Sorting nodes, emitting blocks, NaN checks, chains of fragments and a block's ancestors | Each element is visited once |
| Narrowing a value, and expanding a sum | Each step leads to an older value |
| The prefetcher's fixed point | Each round adds one of 32 bits |

That is a reading and no proof. Generated code stays trusted to the extent that [engine.md](../docs/design/engine.md#equivalence-proofs) lists.

## The sizes

Work for each instruction and edge of the graph, at most:

| Pass | SWMM, LISFLOOD-FP and SFINCS | 15,000 translations of the engine's tests | Budget |
|---|--:|--:|--:|
| Lowering | 5.3 | 21.6 | 96 |
| Liveness | 0.09 | 0.63 | 4 |
| Proof | 2.8 | 30.0 | 128 |

No program that we have reaches a budget, so `code_that_exceeds_a_budget_is_interpreted` sets each to zero.

## Zeros as code

A model and a routine of 4 KB each, whose code segments end in 8 MiB of zeros, took 710 MiB: each two bytes were an illegal instruction with 64 bytes of tables.
The listing now keeps the first 64 of a run. The process takes 97 MiB, and `code_that_is_absent_from_the_file_takes_no_tables` tests it.
Keeping only one would have left a branch to the second of two `unimp`s to the reference interpreter.
