# Some valid jobs files are refused (open)

**Found by** the tester of summaries, a model.

**Symptom.** `limit (￥)` in Shift-JIS or GBK, and currency signs in three other encodings, give "missing column limit". With trailing separators, house numbers or the postcode `1000` after the limit are [refused as a split](code-after-limit-refused.md). Release 0.4.0 accepts them.

**Cause.** Without the encoding, the bytes of such a sign cannot be told from [a scale](legacy-encoding-hides-scale.md). The fixes stay, because they prevent wrong payouts.

**Test.** `a_yen_sign_in_shift_jis_may_follow_the_heading_of_the_limit` is expected to fail.
