# A bank's workbook with a date was refused

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A `booking_date` had to be text, and a ZIP archive of statements was called an invalid workbook.
- **Cause:** No column could ask for a date, and every archive counted as a workbook.
- **Fix:** A column of dates accepts a date cell. An archive without a workbook has its own error.
- **Tests:** `only_a_column_of_dates_accepts_a_date`, `an_archive_of_other_files_is_no_workbook`.
