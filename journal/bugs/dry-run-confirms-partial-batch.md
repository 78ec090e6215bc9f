# A dry run said that a partial batch exists with its jobs

**Found by** the tester of clients' requests, a model.

**Symptom.** With 1 of 4 jobs saved, `batch submit --dry-run` printed "exists with these jobs".

**Cause.** It took the absence of a plan for a complete batch.

**Fix.** It prints the number of saved jobs and the remedy. JSON's `null` and Python's `None` still mean only that the batch exists.

**Cost.** Two reads.

**Test.** `cancelled_batch_with_a_gap_releases_all_escrow`.
