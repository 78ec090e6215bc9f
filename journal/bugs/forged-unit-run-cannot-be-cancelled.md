# A forged run with a payout unit could not be cancelled

- **Found by:** A model that tested payments.
- **Symptom:** The vote failed, and the batch stayed blocked.
- **Cause:** The review converted the amounts with the forged unit, and a new run compared its unit with a cancelled one.
- **Fix:** The review falls back to the chain's amounts, and a new run ignores cancelled ones.
- **Test:** `a_run_with_a_unit_that_its_chain_refuses_can_be_cancelled`.
