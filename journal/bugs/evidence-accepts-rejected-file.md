# `evidence verify` accepted a rejected file beside its repayment

- **Found by:** A model that followed up leads.
- **Symptom:** Files of 2,000.00 verified for a batch of 1,000.00.
- **Cause:** Only the export checked the bank's answers.
- **Fix:** Both use `list_released_files`.
- **Cost:** A file that came back whole no longer verifies against a later bundle.
- **Test:** `a_rejected_file_is_neither_written_nor_verified_and_blocks_no_other`.
