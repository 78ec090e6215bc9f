# The evidence called a duplicate payable

- **Found by:** The payments tester, a model.
- **Symptom:** `evidence payments` showed paid jobs as owed, where `payment list` showed `duplicate`.
- **Cause:** A bundle had no rows of the owner's paid jobs.
- **Fix:** Format version 3 proves the rows that `payment list` reads, and both use `PaidJobLookup`.
- **Cost:** Two proofs per payable or duplicate job. Release 0.4.0 cannot read the new bundles.
- **Test:** `the_evidence_shows_a_duplicate_that_no_run_has_examined`.
