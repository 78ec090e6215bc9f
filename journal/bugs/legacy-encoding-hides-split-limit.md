# A byte that is not UTF-8 hid a split limit

- **Found by:** The tester of queues, a model.
- **Symptom:** In Windows-1252, `250,000€,` under `limit,notes` paid at most 250.00, as in release 0.4.0. The same file in UTF-8 was refused. The `input` `52,5°` and the `beneficiary` `Acme,Österreich` have the same cause.
- **Cause:** An ignored cell is never decoded, and no class of a pattern in Unicode mode matches an invalid byte.
- **Fix:** Before a match, each non-ASCII byte of such a text becomes a letter, except the no-break space, `€` and `‰`. A sign or a parenthesis before a scale, as in `1,2345 (Mio)`, no longer hides it.
- **Rejected:** Decoding as Windows-1252, which reads Shift-JIS `円` as `‰~`, and so as a rate.
- **Cost:** The [refusals of valid cells](code-after-limit-refused.md) now apply in legacy encodings too. Other signs count as letters there, so `Acme,£5,` needs quotes if the lines differ in length.
- **Tests:** `a_legacy_encoding_hides_no_split_value`, `a_sign_or_a_parenthesis_hides_no_scale_of_a_split_limit`.
