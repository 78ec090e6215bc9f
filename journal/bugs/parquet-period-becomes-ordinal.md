# A pandas period was read as its ordinal

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** The period 2027 became `57`, which had its own aggregate limit.
- **Cause:** Only the file's Arrow schema states the type.
- **Fix:** That schema is read, and a duration or an extension type that is not stored as text is refused.
- **Tests:** `test_every_writer_gives_the_values_or_a_refusal`.
