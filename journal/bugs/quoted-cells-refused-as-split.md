# A quoted file was refused with the advice to quote it

- **Found by:** The tester of the payment fixes, a model.
- **Symptom:** Rows that ended in `"700000 1 0 1","50667",` were refused. Release 0.4.0 accepts them.
- **Cause:** The check for [shifted cells](shifted-cells-pass.md) saw the cells without their quotes.
- **Fix:** The reader keeps each record's bytes. A quoted cell or a `hex:` input is no part of a split value.
- **Cost:** Each record is copied.
- **Test:** `a_quoted_or_hexadecimal_input_does_not_continue_in_the_next_cell`.
