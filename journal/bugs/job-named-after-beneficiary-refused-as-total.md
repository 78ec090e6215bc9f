# A job was taken for a pivot table's total

- **Found by:** A model that tested the new rules for jobs files.
- **Symptom:** After two limits of 10, the job `Kiel,Kiel,20` was refused. No release had this bug.
- **Cause:** Any row that repeated a label without digits and had the sum of the preceding limits counted as a total.
- **Fix:** Such a row is refused only if its label is a known one, such as `All` or `Todos`, or if it lacks the input that every preceding job has.
- **Cost:** A pivot table's total with an unknown label has the bytes of a job, unless it alone lacks an input. Only control totals detect it, and a production chain requires them.
- **Test:** `a_job_may_have_its_beneficiary_as_id_and_the_sum_of_the_preceding_limits`.
