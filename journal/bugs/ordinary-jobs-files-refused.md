# Eight ordinary jobs files were refused

- **Found by:** The tester of models, a model.
- **Symptom:** Release 0.4.0 had read them correctly.
- **Cause:** The new checks for lost rows and damaged cells were too broad.
- **Fix:** Five are accepted: a title with a label and a grouped amount, `3.125` in a file with decimal points, `#ACME LTD`, a remark that
  lists numbers, and long ids with a counter from 0.
- **Open:** The titles `Flood,Rhine,2027` and `Night,2027-01-08,Jobs,2` look like damaged jobs, and the input `3.2 15 045` like digit groups.
  Accepting them would lose a job or pay a wrong amount in silence.
- **Tests:** `text_that_only_resembles_damage_is_accepted` and, expected to fail, `a_title_with_three_cells_and_a_number_is_accepted`.
