# A whole text that was read through `void *` into `char[8]` failed the job

- **Found by:** The tester of frames, a model. A regression of [record-with-byte-passes-as-text](record-with-byte-passes-as-text.md).
- **Symptom:** A discarded `fread(buffer, 8, 1, file)` reported a complete text of 5 bytes as truncated.
- **Cause:** An element size of 2, 4 or 8 counted as that of a number even if it was the whole buffer's.
- **Fix:** It does so only for several elements.
- **Cost:** One number that is read through `void *` passes if the file ends inside it, after bytes that could be a text.
- **Test:** `a_text_may_be_read_into_storage_of_another_type`.
