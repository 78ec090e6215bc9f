# A sign in a legacy encoding passes for another currency (open)

- **Found by:** The author of [the table of signs](legacy-currency-signs-still-refused.md), a model.
- **Symptom:** A file in GBK with the heading `limit (￥)` is accepted on a chain in USD, so limits in yuan are read as dollars. Release 0.4.0 accepts every sign.
- **Cause:** The same two bytes are `＄` in EUC-KR, and a file does not name its encoding.
- **Still open:** If all other bytes are ASCII, the wrong file equals a right one, so refusing it refuses valid work. Guessing the encoding from other cells was not tried.
- **Test:** `a_yuan_sign_in_gbk_is_refused_on_a_chain_in_dollars` is expected to fail.
