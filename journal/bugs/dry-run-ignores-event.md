# A dry run did not compare the event of a saved batch

- **Found by:** A review of the clients, by a model.
- **Symptom:** `batch submit --dry-run` passed another `--event`, an unknown `--retry-of`, and either option before protocol version 5. The submission refused them.
- **Cause:** For a saved batch, only the code that writes the declaration checked it.
- **Fix:** Both call `find_undeclared_event`.
- **Cost:** Up to three more reads.
- **Test:** `a_plan_compares_the_event_of_a_saved_batch`.
