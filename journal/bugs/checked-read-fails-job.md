# A read whose result the model checks failed the job

- **Found by:** The tester of models, a model.
- **Symptom:** A loader that ends with `if (fscanf(...) != 1) return;` for an optional value was refused from `-O1` on. A regression of
  [sample-misses-stdio-reads](sample-misses-stdio-reads.md).
- **Cause:** The plugin looked for unused results after optimization, which had removed the comparison.
- **Fix:** It decides before the control flow graph is built, and redirects the call before inlining. The outcome no longer depends on `-O`.
- **Cost:** A result that a model's own function returns counts as used, even if the caller discards it.
- **Test:** `a_model_may_read_until_the_end_of_the_data_file`.
