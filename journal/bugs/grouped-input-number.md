# Digit groups in `input` passed in most locales

- **Found by:** The payments tester, a model.
- **Symptom:** `1 250 000` with a no-break space paid 0.50 instead of 625,000.00.
- **Cause:** The check split the cell at every character but digits, points and commas, and refused point groups only
  beside a decimal comma in `limit`.
- **Fix:** It refuses groups with any space but the plain one, an apostrophe or an underscore, two point groups, Indian
  groups and non-ASCII digits. Plain spaces also separate numbers, so they count before a group with a leading zero, or
  if `limit` has them too. A single `250.000` is refused in a semicolon file whose `limit` has no decimal point.
- **Cost:** Such an input needs another spelling, or `hex:`. `12 500` is two numbers unless [the file](number-style-ignores-other-rows.md) has such groups.
- **Test:** `an_input_with_a_localized_number_is_refused`.
