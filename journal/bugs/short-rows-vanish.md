# Short rows above the header or inside a stray quote were dropped

- **Found by:** The tester of models, a model.
- **Symptom:** So were rows above the header that had another separator. The exit status was 0.
- **Cause:** The checks split only at the header's separator, and took a short line for prose.
- **Fix:** A line also counts as a row if it has every required value, with numbers in `limit` and `step_limit`. Above the header, every separator is tried.
- **Cost:** A title of that shape must be deleted.
- **Test:** `a_short_row_or_another_separator_hides_no_job`.
