# An advised declaration undid the correction of another job

- **Found by:** A model that tested the clients.
- **Symptom:** A retry from the old file, declared `--corrects` for one job, paid another 880.00 more.
- **Cause:** A declaration covers the whole batch, and no question covered a superseded job that it revives.
- **Fix:** Such a job is `ambiguous`. A batch that is submitted as a correction still restores a result.
- **Test:** `a_declaration_undoes_no_correction_of_another_job_without_an_answer`, and the payment model.
