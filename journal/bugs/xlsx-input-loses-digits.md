# A workbook's input of 16 digits was rounded

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `1234567890123457` reached the model as `1234567890123460`.
- **Cause:** Only ids and amounts were checked for rounding.
- **Fix:** A float from 10^15 with more than 12 significant digits is refused in every column. `3.5e20` stays valid.
- **Tests:** `test_every_writer_gives_the_values_or_a_refusal`.
