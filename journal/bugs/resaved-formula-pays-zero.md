# Following an error's advice gave limits of 0

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** LibreOffice saved XlsxWriter's placeholders as results, and 25.00 was paid for 55.00.
- **Cause:** LibreOffice removes the recalculation flag without recalculating.
- **Fix:** A column whose formulas all give 0 is refused, and both errors name the command that recalculates.
- **Cost:** If such a column is right, its formulas must be replaced by values.
- **Tests:** `a_column_whose_formulas_are_all_zero_is_refused`.
