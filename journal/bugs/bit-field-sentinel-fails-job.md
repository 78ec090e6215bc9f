# A sentinel in a writable mapping failed the job

- **Found by:** The tester of mappings, a model.
- **Symptom:** A model that appended a record with two bit fields to a whole data file failed as if the file were truncated. So did an `explicit_bzero` across the file's end. Release 0.4.0 pays both.
- **Cause:** The SDK failed a load from the rest of the mapping's last page unless it had seen a store there. gcc merges stores of bit fields into a load and a store, and a library's write of zeros leaves no trace.
- **Fix:** The checks of writable mappings are removed. They also missed [pointer arguments](pointer-argument-disables-mapping-check.md) and [later pages](writable-mapping-reads-adjacent-heap.md), and added 49% to a tight loop's steps.
- **Rejected:** `-fno-store-merging`, which covers only the bit fields.
- **Cost:** [A writable mapping of a truncated file reads zeros](truncation-checks-miss-sdk-builds.md) again, as on Linux.
- **Test:** `a_model_may_append_a_sentinel_to_a_writable_mapping`.
