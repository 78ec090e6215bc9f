# Ignoring `aggregate` also hid the CSV column `aggregate.limit`

- **Found by:** A model that tested the new rules for jobs files.
- **Symptom:** 900.00 was paid under an aggregate limit of 100.00. No release had this bug.
- **Cause:** The rule that a Parquet struct's name stands for its fields was applied to every heading with a dot, in every format.
- **Fix:** The Parquet reader records each struct's columns in the header, and the rule uses those. No heading is split.
- **Tests:** `an_ignored_heading_hides_no_heading_that_it_prefixes`, and Python's `test_the_fields_of_a_struct_are_columns` for real structs.
