# A sign in a legacy encoding hid the scale of a split limit

- **Found by:** The tester of requests, a model.
- **Symptom:** The unquoted limit `1,2345 (£m)` was refused in UTF-8, but passed as 1.00 in Windows-1252. `1,2345 (млн)` passed in both.
- **Cause:** After a parenthesis only a listed scale counted, and [a legacy sign becomes a letter](legacy-encoding-hides-split-limit.md), so `(£m)` read as the word `xm`.
- **Fix:** After a limit below 100, any word can be a scale, also behind a parenthesis or a sign.
- **Cost:** `50,2027 (flood),` is [refused](code-after-limit-refused.md) unless a cell is quoted.
- **Still open:** From 100 on, [such a scale is lost](split-limit-still-passes.md).
- **Test:** `a_parenthesis_hides_no_scale_of_a_limit_below_100_in_any_encoding`.
