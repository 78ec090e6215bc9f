# A true `--distinct-from` hid every later payer of an equal job

- **Found by:** A model that tested payments.
- **Symptom:** A copy of a flood asked only about an earlier storm with an equal reading, and then paid the flood again.
- **Cause:** The index kept only the first payer of a content key.
- **Fix:** Each batch that pays a content writes its key, and one error lists every payer. See [the design](../duplicate-checks.md).
- **Cost:** A reading that never changes needs one `--distinct-from` for each earlier event.
- **Test:** `an_answer_covers_only_the_batch_that_it_names`.
