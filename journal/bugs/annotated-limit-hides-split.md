# A split limit passed if digits followed it

- **Found by:** The tester of the fixes to declarations and jobs files, a model.
- **Symptom:** An unquoted `250,000 (100%)` before an empty last column is read as 250.00.
- **Cause:** `SPLIT_LIMIT` allows no digit in the unit, so the row counts as two values and a trailing separator.
- **Fix:** Any annotation may follow a digit group, and [each row is judged alone](split-remark-hides-split.md).
- **Cost:** The limit `250` before `120 Kerkstraat` is refused in a row that is longer than the header.
- **Test:** `a_split_limit_with_a_numeric_annotation_is_refused`.
