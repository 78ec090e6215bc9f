# Eight ordinary jobs files were refused

- **Found by:** The tester of models, a model.
- **Symptom:** Release 0.4.0 had read them correctly.
- **Cause:** The new checks for lost rows and damaged cells were too broad.
- **Fix:** Five are accepted: a title with a label and a grouped amount, `3.125` in a file with decimal points, `#ACME LTD`, a remark that
  lists numbers, and long ids with a counter from 0.
  So are the titles `Flood,Rhine,2027` and `Night,2027-01-08,Jobs,2`: they are no valid job, and their first cell is a capitalized word, unlike
  every id in the file.
- **Still refused:** The input `3.2 15 045` has two readings, and so has a title that is a valid job. The error names the line and the remedy.
- **Cost:** A job above the header is skipped if it lacks a required value and is the only one whose id is a capitalized word.
- **Tests:** `text_that_only_resembles_damage_is_accepted`, `a_title_with_three_cells_and_a_number_is_accepted`, `a_title_that_may_be_a_job_is_refused`.
