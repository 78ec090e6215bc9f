# A column that pandas had made an index of consecutive numbers was lost

**Found by** a model that tested payments and clients.

**Symptom.** `job_id` was missing, and `payer` was dropped without a message.

**Cause.** pandas stores such an index only as a range in the file's metadata.

**Fix.** A named range is a column. If it no longer fits the number of rows, its cells are refused.

**Test.** `test_a_named_range_index_is_a_column`.
