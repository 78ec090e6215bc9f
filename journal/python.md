# The Python package and the OpenAPI document

A script that calls the HTTP API directly trusts one validator. Python therefore needs the verifying
client, and the rest of the workspace must still build without Python.

## Choices

The rejected options were judged on paper, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who checks proofs | The Rust client, through PyO3 | A Python port: a second BLS and range proof verifier to keep right. Running the command: errors would be text |
| Where the crate lives | In the workspace, empty without the `extension` feature | Its own workspace: a second lock file that goes stale with every dependency of the client |
| How jobs reach Rust | As generated CSV, so one parser validates files and objects | A second set of defaults and limits |
| How records return | As the JSON that commands print | A native class per record |
| OpenAPI schemas | Derived from the wire types at startup | A written or checked-in file, which can differ from the types |

The CSV parser is made for spreadsheets, which needed two guards. It strips whitespace, so a padded
`job_id` is refused first. It rejects `1.500` as ambiguous, so a `Decimal` is written with four decimals.

Release builds abort on a panic, which would end the user's interpreter. The `python` profile unwinds.
A global Tokio runtime would have no threads after a `fork`, so each client owns one and refuses use
from a child.

## Timing

The first version of `clients/python/benchmark.py`: jobs of 1,000 steps with empty results; 4 validators, 4 executors and
2 watchers with `slot_count = 1024`. Development builds, on 32 cores shared with other work at a load
average of 40 to 120. Wall times in seconds, as the range of four runs of 40 jobs and three of 40,000.

| Call | 40 jobs | 40,000 jobs | Client CPU at 40,000 |
|---|---|---|---|
| `submit_batch` | 0.98–1.53 | 4.7–5.9 | 0.65–0.89 |
| `wait_for_batch` | 4.3–4.5 | 91–100 | 1.2–1.3 |
| `fetch_report` | 0.006–0.009 | 0.60–0.80 | 0.48–0.62 |
| `export_evidence` | 0.030–0.040 | 0.86–1.02 | 0.46–0.54 |
| `verify_evidence` | 0.014–0.042 | 0.77–1.02 | 0.77–0.94 |

A fourth run of 40,000, at the highest load, took 10.8 s to submit and was still waiting when it was
stopped at 130 s. The client uses under 0.1 ms of CPU per job in all, so CSV and JSON stayed. The wait
is the network's time, and was not profiled.
