# A lien blocked an export with a payout unit

- **Found by:** The tester of export tickets and late closes, a model.
- **Symptom:** An owner's liens for one batch exceeded its balance, and it could not export another with `--payout-unit`.
- **Cause:** The unit is recorded by a transfer to the sender.
- **Fix:** That of [lien-blocks-late-close](lien-blocks-late-close.md).
- **Cost:** None.
- **Test:** `a_lien_is_shown_and_a_withdrawal_leaves_it_in_the_balance`.
