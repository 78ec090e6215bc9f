# A job above the header was skipped as a labelled amount

- **Found by:** The tester of the payment fixes, a model.
- **Symptom:** With semicolons, tabs or `|`, a job above the header that ended in `Sum insured: 250,000 EUR` was lost.
- **Cause:** The pattern for titles such as `Total: 1,250,000.00` spanned the other separators, and skipped every check.
- **Fix:** The pattern only says that the row's commas are no separators.
- **Cost:** None.
- **Test:** `a_job_above_the_header_is_refused_if_it_ends_with_a_labelled_amount`.
