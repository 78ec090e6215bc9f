# Currency signs in legacy encodings were refused or misread

- **Found by:** The tester of mappings, a model.
- **Symptom:** `limit (€)` in the code pages 949 and 950 or GB 18030 gave "missing column limit", unlike in release 0.4.0. EUC-KR's `＄` was read as `￥`, and Windows-1255's `₪` as `€`.
- **Cause:** [The table of signs](ordinary-files-newly-refused.md) lacked them, and gave each sequence of bytes one reading.
- **Fix:** It has more signs, and a heading passes if any reading has the chain's sign.
- **Cost:** Equal bytes pass for both currencies, because the file does not name its encoding.
- **Still open:** Other signs, such as `＄` in code page 950, whose second byte is the letter `C`.
- **Tests:** `a_legacy_sign_matches_the_currency_of_each_encoding_and_no_other` and, expected to fail,
  `a_dollar_sign_in_code_page_950_may_follow_the_heading_of_the_limit`.
