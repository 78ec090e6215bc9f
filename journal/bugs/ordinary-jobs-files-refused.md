# Eight ordinary jobs files were refused

- **Found by:** The tester of models, a model.
- **Symptom:** Release 0.4.0 had read them correctly.
- **Cause:** The new checks for lost rows and damaged cells were too broad.
- **Fix:** Five are accepted: a title with a label and a grouped amount, `3.125` in a file with decimal points, `#ACME LTD`, a remark that
  lists numbers, and long ids with a counter from 0.
  So is a title such as `Q1 flood,Rhine,2027`: it is no valid job, has a year, date or version and no amount in `limit`, and its first cell has
  the pattern of no id in the file.
- **Failed attempt:** Judging by a capitalized first cell alone refused `FLOOD,Rhine,2027`, and skipped the incomplete job `Cologne,p,1000.00`.
- **Still refused:** The input `3.2 15 045` has two readings, and so has a title such as `Total,2,2000.00`. The error names the line and the remedy.
- **Cost:** An incomplete job above the header [can be skipped](incomplete-job-passes-as-title.md) if it reads like such a title.
- **Tests:** `text_that_only_resembles_damage_is_accepted`, `a_title_with_three_cells_and_a_number_is_accepted`, `a_title_that_may_be_a_job_is_refused`.
