# Split limits and rewritten inputs passed again

- **Found by:** The tester of corrections, a model.
- **Symptom:** `1234,50 forint` became 1234.00 and `1,5 Mio` 1.00. The input 3.7, rewritten as `03.07.2025`, reached the model.
- **Cause:** To accept [addresses](code-after-limit-refused.md), only listed currencies could follow a split limit. Dates before 2026 counted as typed,
  although a sheet can be older. A split `job_id` was no longer checked.
- **Fix:** Any word may follow a split limit, a date of any year is refused, and a `job_id` is checked again.
- **Cost:** `250000,12 Kerkstraat,` is refused again, as is the input `14.07.2021` in a file with decimal commas.
- **Tests:** `a_split_limit_is_refused_with_any_unit`, `a_number_that_became_a_date_in_an_earlier_year_is_refused`,
  `a_split_job_id_is_refused_unless_another_row_has_a_numeric_beneficiary`.
