# The remedy for an ambiguous job was incomplete

- **Found by:** The declarations tester, a model.
- **Symptom:** A concurrent run had excluded jobs. After the declaration that the error asked for, they were still `ambiguous`, with the same error.
- **Cause:** A run's exclusion stays until a release, and a declaration releases only its own batch's jobs. The error omitted that step.
- **Fix:** The error and the manual name both declarations. The behaviour is unchanged.
- **Test:** `an_older_batch_that_joins_an_event_protects_its_other_batches`.
