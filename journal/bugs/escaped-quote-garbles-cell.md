# Spark's escaped quotes garbled a cell

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A JSON input reached the model as `{\level\":4.5}"`.
- **Cause:** The CSV library reports no malformed quoting, and appends what follows a closing quote.
- **Fix:** Each quoted cell is compared with its source, and refused in a column that is read.
- **Tests:** `test_every_writer_gives_the_values_or_a_refusal`.
