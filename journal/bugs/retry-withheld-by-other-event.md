# The retry of an unpaid night was a duplicate of the next night

- **Found by:** The payments tester, a model.
- **Symptom:** Tuesday's batch reused Monday's job ids and was exported first. The export of Monday's retry exited with 0
  and paid 11,691.25 of 336,825.89 EUR.
- **Cause:** `--retry-of` took every batch after the original for an attempt at the same event.
- **Fix:** An undeclared batch and its declared retries share an event key. A job that any other batch has paid is `ambiguous`.
- **Rejected:** Excluding only the later batches with a named event leaves the bug if Tuesday has no declaration.
- **Cost:** Always four rows per paid job, and a client reads three instead of two. If several undeclared attempts have
  paid, each needs `payment declare --retry-of`.
- **Test:** `a_retry_is_no_duplicate_of_a_later_batch_with_another_event`.
