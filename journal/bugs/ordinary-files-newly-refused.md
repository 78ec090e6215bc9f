# Some valid jobs files were refused

**Found by** the tester of summaries, a model.

**Symptom.** `limit (￥)` in Shift-JIS or GBK, and currency signs in three other encodings, give "missing column limit". With trailing separators, house numbers or the postcode `1000` after the limit are [refused as a split](code-after-limit-refused.md). Release 0.4.0 accepts them.

**Cause.** To exclude [a scale](legacy-encoding-hides-scale.md), a heading outside UTF-8 could have only one of six bytes as its sign.

**Fix.** A table lists the signs of more encodings, also those of two bytes. None of the new ones is a scale in any of 14 common legacy encodings.

**Test.** `a_currency_sign_in_a_legacy_encoding_may_follow_the_heading_of_the_limit`.
