# An input, a date or a UUID after a whole limit was refused

- **Found by:** The tester of sheets and declarations, a model. A regression of [damaged-numbers-pass](damaged-numbers-pass.md).
- **Symptom:** A sheet with an empty last column was refused for `5000,70 1 0 1`, `5000,9 Jan 2027` or a UUID.
- **Cause:** Any text after the digits counted as a unit.
- **Fix:** A list of numbers, a date with an English month and a UUID are no part of an amount.
- **Rejected:** Accepting any word between two numbers, which cuts `1234,50 of 9000`. Other dates remain under [code-after-limit-refused](code-after-limit-refused.md).
- **Cost:** `1234,50 2027` reads as two cells.
- **Test:** `a_number_list_a_date_or_a_uuid_may_follow_the_limit`.
