# A postcode after a small limit was refused as a scale

- **Found by:** The tester of queues, a model.
- **Symptom:** Rows that ended in `750,5611 MN Eindhoven,`, `500,2027 M&A,` or `50,2027Q1,` were refused. Release 0.4.0 accepts them.
- **Cause:** [The check for scales](scaled-split-limit-passes.md) ignored what follows the letters.
- **Fix:** A period, a timestamp and letters joined by `&` are text. So is a Dutch postcode with its town after a limit of 100 or more.
- **Cost:** `750,5611 MN Euro` has that shape, and [passes as 750](split-limit-still-passes.md).
- **Still open:** `50,1234abcd` and `50,1012 Amsterdam` are [refused](code-after-limit-refused.md), because after a limit below 100 any word can be a scale.
- **Tests:** `a_postcode_or_a_period_after_a_small_limit_is_no_scale` and, expected to fail, `four_digits_and_a_word_may_follow_a_limit_below_100`.
