# A pivot table's summary row became a job

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `All,All,30000` was submitted with the whole night's limit.
- **Cause:** A totals row needed a known label, or an empty or numeric beneficiary.
- **Fix:** A row that repeats a label without digits is refused if it has the sum of the jobs above and [cannot be a job](job-named-after-beneficiary-refused-as-total.md). So is a statistic's label, such as `All` or `Average`, with any value.
- **Tests:** `a_totals_row_is_no_job`.
