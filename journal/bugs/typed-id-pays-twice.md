# An id in another type or notation was paid again

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `12345` came back as `12345.0000000000`, `3.2345678E7`, `12345,0` or a UUID's `hex:…`, and one event paid it twice.
- **Cause:** The reader passed on any spelling, and the key ignores only some.
- **Fix:** Such ids are refused, because respelling them would give paid jobs new keys. `--allow-unusual-ids` accepts the text. Only an input may be bytes.
- **Tests:** `test_every_writer_gives_the_values_or_a_refusal`, `a_spelling_with_another_key_than_the_plain_id_needs_a_declaration`.
