# A split limit with a scale passed

- **Found by:** The tester of mappings, a model.
- **Symptom:** `1,2345 Mio,` under `limit,notes` paid at most 1.00. In a rectangular file, `250, 000,` paid at most 250.00.
- **Cause:** The pattern allowed at most three decimals, and no space after the comma.
- **Fix:** More decimals are refused before any word if the limit is below 100, and before a listed scale if it is below 1000. So is the group ` 000`.
- **Cost:** `50,1012 Amsterdam,` and `500,1200 m,` need quotes.
- **Rejected:** Refusing any word after any limit, which would refuse ordinary postcodes with their towns. So [`1234,5678 Mio` still passes](split-limit-still-passes.md).
- **Tests:** `a_split_limit_with_four_decimals_and_a_scale_is_refused` and, expected to fail, `a_long_split_limit_with_a_scale_is_refused`.
