# Translated error values passed as ids and inputs

- **Found by:** The payments tester, a model.
- **Symptom:** `#Н/Д` and `Fehler:502` were accepted, and so was `#N/A` as a name in the bank details.
- **Cause:** The pattern listed a few spellings, and the bank details did not use it.
- **Fix:** It matches `#` with upper-case letters and punctuation of any script, and translations of `Err:`. The
  spellings were not taken from running spreadsheets.
- **Cost:** An id such as `#ABC` is refused.
- **Test:** `translated_error_values_are_refused`, `invalid_bank_details_are_named_by_line_and_column`.
