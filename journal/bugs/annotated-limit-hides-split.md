# A split limit passes if digits follow it (open)

- **Found by:** The tester of the fixes to declarations and jobs files, a model.
- **Symptom:** An unquoted `250,000 (100%)` before an empty last column is read as 250.00.
- **Cause:** `SPLIT_LIMIT` allows no digit in the unit, so the row counts as two values and a trailing separator.
- **Not tried:** A wider pattern, which would refuse more valid files, as in [code-after-limit-refused](code-after-limit-refused.md).
- **Test:** `a_split_limit_with_a_numeric_annotation_is_refused`, expected to fail.
