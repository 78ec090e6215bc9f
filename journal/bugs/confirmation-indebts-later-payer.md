# A confirmation made a debt for a later payer

- **Found by:** A model that tested payments.
- **Symptom:** Two payers confirmed that they share a policy. A third used its id later, paid 500.00, and lowered its own limit to 550.00. `payment recoverable` listed 150.00 for it. A confirmation also covered only its own payment, so that of a retry without policy columns could hide a debt.
- **Cause:** Debts had a second rule of sharing beside `SharingPayers`: a confirmed payment counted against every payer, whenever that had come. The payment model had only two insurers, and allowed either answer after any confirmation.
- **Fix:** That rule is deleted. A payment gives `SharingPayers` the heights of its batch and its confirmation, so the confirmation of a job that inherits its policy still counts.
- **Cost:** None for an export without a late booking or a lowered limit. With one, an unrelated third payer now starts the search for sharing payers even if only confirmed payments of the others stand.
- **Tests:** `a_confirmation_shares_no_limit_with_a_later_payer`, `the_confirmation_of_a_retry_that_inherits_its_policy_shares_it`, and the [model's seeds](../payment-model.md#confirmations) from 2,000,000 on.
