# A dotted date hid a split `job_id`

- **Found by:** The tester of mappings, a model.
- **Symptom:** Under `job_id,date`, the row `1,234,` became job `1` if another row had the date `09.01.2027`.
- **Cause:** Since [limits are judged by their row alone](padded-header-hides-split.md), any cell of digits and dots counted as evidence of a numeric column.
- **Fix:** The cell must be a number. Files with such dates are refused like those with ISO dates.
- **Test:** `a_date_in_another_row_hides_no_split_job_id`.
