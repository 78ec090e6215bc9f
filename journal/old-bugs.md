# The earlier bug reports under protocol version 6

## The problem

The reports on releases 0.3.0 to 0.5.0 have 129 scripts, each of which shows one bug on real processes. Version 6 replaced the scheduler, the bonds, the
payments and the SDK, and most scripts had not run since. The project's tests were ported with the code, so they could have lost a scenario unnoticed.

The scripts ran against a release build of cce9042f, three at a time on four cores each, on a machine with a load of 25 to 170. A race can hide in so few runs.
[bugs](bugs) has the reports' causes.

| Outcome | On 0.4.0 | On 0.3.0 and 0.5.0 |
|---|--:|--:|
| Passes unchanged | 63 | 21 |
| Passes after an adaptation | 36 | |
| Its trigger no longer exists | 7 | |
| Fails | 2 | |

A script that this page does not name passes unchanged.

A second run at 5528b56f omitted those 7, the large export and `timeouts-outlast-outage`. Of its 120 scripts, the same two failed, and four had no verdict.
Three had loaded the Python package of cce9042f, and passed with that of 5528b56f. In `paused-client-blocks-height-file`, `batch wait` exited before a pause
found the lock held. The script discards its output, so the cause is unknown; the batch may have settled. It passed when repeated.

## Failing

| Script | Finding | Decision |
|---|---|---|
| `x86-divergences` | `compute_loss(read_number(), read_number())` pays 0.00, and 75,000.00 on x86-64. Its three other cases fail the job or the sample | [Dropped with the plugin](machine-4.md), and listed in the manual. RISC-V Linux pays 0.00 too |
| `K17-busy-sybil-stops-queue` | The job that no executor can fund is not final within the script's 100 s, in two runs. It was claimed in one, and final a moment later in the other. The batch took 19 s with 8dea540. The other five jobs no longer wait | S5 now waits for any busy executor, without reading its funds. Reading them would not stop a sybil, whose funds stay its own. The protocol lists the delay as a limit |

## Adapted

Each keeps its trigger.

| Scripts | Change |
|---|---|
| The 14 others that create a production genesis | It needs `watch_cores` |
| `blocked-stdout-stops-watch`, `games-starve-watcher`, `slow-job-at-cap-outlasts-window`, `K2`, `K21`, `batch-discovery-blocks-watch` | The encodings of a registration, a task and `AddJobs` |
| `rate-above-cap-shortens-window` | Those. It timed out twice, because its copying verifier is now barred and the jobs wait for another key (W3). It now waits for a challenge or finality: all 40 lies are challenged |
| `window-ignores-step-limit`, `backfill-retries-saturate-link` | A program of machine version 1 is refused, so they use its current build |
| `long-job-overtakes-lease`, `slow-link-never-loads-data`, `worker-retains-data-files` | Their model must set a payout |
| `mutual-verifiers-deadlock`, `two-verifiers-bond-deadlock`, `unfunded-claims-block-verifier` | Each verifier also gets one `verifier_bond` |
| `K15`, `late-release-overrides-later-decisions` | Their seeds now paid 0.00. The second also needs `--retry-of` |
| `hold-closes-unverified-failure` | The export exits with 3 |
| `K12` | The change now waits for the handover, so the stopped validators return after the epoch's last height, and it waits up to 180 s for each |
| `K10` | A yen chain of 0.3.0 migrates to version 6, and exports with `--payout-unit` |
| `truncated-reply-invents-statement-entry`, `unproven-refusal-reported-as-final` | The statement's query has other ranges, and the forged refusal another code |

## Without a trigger

| Scripts | Why | Test of the scenario |
|---|---|---|
| `role-change-splits-releases`, `drain-across-activation`, `executor-owners-before-activation` | Releases no longer settle side by side. Not run | `an_old_block_gets_a_vote_only_if_its_release_would_vote_and_only_before_the_activation`, and `rolling_upgrade.sh` by hand |
| `machine-2-batch-blocks-old-watchers`, `submit-ignores-watcher-version` | An old watcher exits at the activation. Not run | `a_batch_of_a_later_machine_version_blocks_neither_pool`, `workers_of_an_earlier_machine_version_count_only_for_the_programs_that_they_run` |
| `oversized-chunk-stops-validators` | No manifest can be registered, and `/v1/data/upload` is gone | `an_oversized_chunk_is_rejected_although_its_hash_matches`, `validators_that_serve_garbage_corrupt_no_result_and_no_data_file` |
| `false-acknowledgements-block-uploads` | Likewise | `registrations_without_bytes_and_a_frozen_validator_do_not_hold_up_an_upload`, in which no validator acknowledges falsely |

## Passes that prove less than before

- `K28`, `long-job-overtakes-lease` and `recomputation-expires-lease` look for a fine, and there are none. They still need the job to become final.
- `K6`, `K7`, `idle-connections-exhaust-descriptors` and `approve-counts-moved-validator` end at a refusal, before their fault.
- `saved-challenge-lost-at-validator-change` ends because no quorum of successors signs a receipt, as with 8dea540.
- `fortran-driver-unsigned-char` was refused for reading its data file to the end. With `--read-to-end` it pays the right 40,000.00.

## The two scripts that had never run

| Script | Result | Bound |
|---|---|---|
| `large-export-exceeds-validator-memory` | 400,000 jobs settle in 202 s. The export takes 8 s, and no gap between blocks exceeds 0.3 s. Validators peak at 451 to 505 MiB before it, and no higher during it | 1,024 MiB |
| `upload-backlog-grows-worker-memory` | The executor peaks at 163 MiB with 4,096 unstored results, of which 596 remain after 16 s | 200 MiB |

## New inputs

| Inputs | Result |
|---|---|
| 111 generated variants of a jobs file and 89 of bank details, as CSV and `.xlsx` | None is misread. 53 are refused, each with its line or cause |
| Files from pandas, Polars, DuckDB, XlsxWriter and openpyxl, and hand-written headings and titles | [Four kinds gave a wrong payment](jobs-file-rules.md#options): uncomputed formulas, merged cells, units outside the cells, and joined ids that lost their zeros |
| 79 models in C and Fortran with no payout, a NaN, a division by zero or a short read, and 7 models with payout routines | Each fails or pays the right amount, except those below |

These still pay, because no rule covers them: `fmaxl`, `pow(x, 0)`, `==` and printing of a quiet NaN from a file, a floating-point division by zero that `fmin` then bounds, an unchecked
`scanf` of a short input or an empty output file, and a short unformatted Fortran `read` whose `iostat` the model ignores. They break no rule of the machine, which promises
the result of RISC-V Linux or a failure, so [the manual](../docs/guides/own-model.md#rules-and-declarations) lists them as the model's to test.
