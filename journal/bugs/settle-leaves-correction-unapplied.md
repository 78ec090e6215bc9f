# An abort revived a payout that `settle` had corrected to 0.00

- **Found by:** The payment model, at seed 2483.
- **Symptom:** After `settle` of a correction to 0.00 and its abort, the original's export paid 100.00 with status 0.
- **Cause:** `settle` recorded no run if it had nothing to pay, so the correction was never applied.
- **Fix:** `settle` records an empty run, `no-payments-N`, if that applies a correction.
- **Test:** `an_abort_does_not_withdraw_a_correction_to_zero_that_settle_has_seen`. The payment model found it with seed 2483, outside CI's range.
