# An id with stray quotes was paid again

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** After `00123`, the ids `"00123"` and `'00123` were each paid without a question.
- **Cause:** A quote after a space is text in CSV, and ids could have outer quotes.
- **Fix:** A space before a cell's quote is refused, and a quoted id needs `--allow-unusual-ids`.
- **Tests:** `quotes_and_outer_whitespace_are_read_exactly_or_refused`, `a_spelling_with_another_key_than_the_plain_id_needs_a_declaration`.
