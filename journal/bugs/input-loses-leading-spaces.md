# A fixed-width input lost its leading spaces

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `   12 1200` was read as a level of 1212, and 5,000 was paid for 0.
- **Cause:** Every cell was trimmed.
- **Fix:** A quoted or typed input keeps its whitespace. An unquoted one is trimmed if the row's other cells are padded too, and else refused: pandas quotes no spaces, and people type stray ones.
- **Cost:** A stray space in a quoted or typed input now reaches the model.
- **Tests:** `test_a_fixed_width_record_keeps_its_spaces_where_a_file_can_state_them`, `quotes_and_outer_whitespace_are_read_exactly_or_refused`.
