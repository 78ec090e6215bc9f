# A currency inside a Parquet struct was ignored

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** 25 USD was paid as 25.00 EUR.
- **Cause:** A struct was one cell without text, and an unknown column was judged by its text.
- **Fix:** Each field of a struct is a column. An unknown column may hold no error value or uncomputed formula.
- **Tests:** `test_the_fields_of_a_struct_are_columns`, `an_unknown_column_may_hold_a_date_but_no_unreadable_value`.
