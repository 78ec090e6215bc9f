# The first declaration of a batch undid the correction of another job

- **Found by:** A model that tested the fixes of declarations.
- **Symptom:** A batch without an event option was declared `--corrects` afterwards, and overpaid 40.00 without a question.
- **Cause:** A batch's first declaration was taken for that of its submission.
- **Fix:** A submission declares before it adds a job, so a declaration above the job's `added_height` is a later one.
- **Test:** `the_first_declaration_of_a_batch_undoes_no_correction_without_an_answer`.
