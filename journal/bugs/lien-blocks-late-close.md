# A lien blocked the confirmation of a late close

- **Found by:** The tester of export tickets and late closes, a model.
- **Symptom:** An owner's liens exceeded its balance. After a rule change, its submission with `--allow-late-close` stayed partial.
- **Cause:** The confirmation is a transfer to the sender, and the lien applied to it although it withdraws nothing.
- **Fix:** A lien applies only to a transfer to another account.
- **Cost:** None.
- **Test:** `a_lien_is_shown_and_a_withdrawal_leaves_it_in_the_balance`.
