# The order of the columns decided whether a title was accepted

- **Found by:** The generated test below, which a model wrote.
- **Symptom:** `Q1 flood,Rhine,2027` was refused as a job unless the third column was `limit` or `beneficiary`.
- **Cause:** The title's date was sought only in those two columns.
- **Fix:** It is also sought in the second and third cells.
- **Cost:** [incomplete-job-passes-as-title](incomplete-job-passes-as-title.md) applies to those column orders too.
- **Test:** `every_dialect_gives_the_clean_result_unless_it_is_ambiguous`.
