# Placeholders failed the audit of the data file

- **Found by:** The payments tester, a model.
- **Symptom:** `evidence verify --data` rejected the honest bundle of a cancelled batch.
- **Cause:** Placeholders have no data file, and every job was checked.
- **Fix:** The check skips them. They have a limit of 0, so they cannot pay.
- **Cost:** None.
- **Test:** `placeholders_need_no_data_file_in_an_audit`.
