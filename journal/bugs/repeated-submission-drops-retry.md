# A repeated submission with `--retry-of` succeeded without effect

- **Found by:** A review of the clients, by a model.
- **Symptom:** A batch that had its original's `--event` did not become a retry, so it would not follow the original's later declarations.
- **Cause:** The submission compared the resulting events, not the declarations.
- **Fix:** It compares the declarations, and names `payment declare` if they differ. A batch without a declaration still gets the submitted one.
- **Rejected:** Replacing the declaration would let a repeated script override the operator's later decision.
- **Cost:** After `payment declare`, a repeated submission must give the new option or none.
- **Test:** `a_repeated_submission_succeeds_only_if_the_batch_is_the_stated_retry`.
