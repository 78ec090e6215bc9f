# An abort revived a payout that `settle` had corrected to 0.00

- **Found by:** The payment model, at seed 2483.
- **Symptom:** After `settle` of a correction to 0.00 and its abort, the original's export paid 100.00 with status 0.
- **Cause:** `settle` recorded no run if it had nothing to pay, so the correction was never applied.
- **Fix:** `settle` records an empty run, `no-payments-N`, if that applies a correction.
- **Test:** `selected_seeds_violate_no_property` with `GERDT_SEEDS=2483`. That seed is outside CI's range.
