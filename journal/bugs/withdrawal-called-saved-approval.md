# A saved withdrawal was called a saved approval

- **Found by:** The tester of receipts, a model.
- **Symptom:** The link failed after the receipt of `rules withdraw` or `validator-set withdraw`, which said "the approval is saved".
- **Cause:** A withdrawal is an approval of the current state, and [the earlier fix](failed-release-applies.md) gave both one message.
- **Fix:** They say "the withdrawal is saved".
- **Cost:** None.
- **Test:** `an_error_after_a_withdrawal_says_that_it_is_saved`.
