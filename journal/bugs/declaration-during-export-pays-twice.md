# A declaration beside an export paid a retry again

- **Found by:** The history tester, a model.
- **Symptom:** `payment declare night --event NAME`, run while the retry of `night` was exported, paid the retry's jobs again in 10 of 16 attempts.
- **Cause:** The run's check read the new event at once. The check that indexes the paid jobs under it stood behind it in the queue.
- **Fix:** Every check keeps the event that its batch had when it was queued, so the result is that of the transactions' order.
- **Cost:** One row per pending check of a declared batch.
- **Test:** `a_declaration_changes_no_run_that_is_already_queued`.
