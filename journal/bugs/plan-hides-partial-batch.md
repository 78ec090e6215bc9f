# A plan does not reveal a partial batch

**Found by** the tester of clients' requests, a model.

**Symptom.** `batch submit --dry-run --json` and Python's `plan_batch` give null for a partial batch, as for a complete one. The text form tells them apart.

**Cause.** `plan_batch` projects only a batch that does not exist.

**Fix.** A partial batch has the plan of its missing jobs, with `added_count`.

**Cost.** Release 0.4.0 documents `None` for every existing batch, so the changelog has a step.

**Test.** `a_json_dry_run_distinguishes_a_partial_batch`.
