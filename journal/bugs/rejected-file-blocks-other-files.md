# One rejected file blocked the other files of its run

- **Found by:** A model that tested payments.
- **Symptom:** A lost file of another payer could not be written again, and no new run paid it.
- **Cause:** The check was for the whole run.
- **Fix:** The export omits and names each file whose payments are all released, and ignores its accounts, which the owner has probably corrected.
- **Test:** `a_rejected_file_is_neither_written_nor_verified_and_blocks_no_other`.
