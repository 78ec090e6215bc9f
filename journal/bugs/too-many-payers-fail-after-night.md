# A batch with over 500 payers was refused only after its night

- **Found by:** A model that tested limits.
- **Symptom:** The advice was to raise limits that had not been given.
- **Cause:** The early check capped the count instead of refusing it.
- **Fix:** `settle` refuses such a new batch, and the export's error names the payers and a remedy.
- **Cost:** A batch is refused even if at most 500 of its payers would pay.
- **Test:** `settle_refuses_a_night_that_could_get_no_file_before_it_spends_anything`.
