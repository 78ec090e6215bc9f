# The confirmation of a retry without policy columns was lost

- **Found by:** A model that tested payments.
- **Symptom:** After `payment release --all-shared` of such a retry, which got nothing, the payers did not share the policy. A raised limit gave status 0 instead of 3, and 400.00 beyond a lowered one was not recoverable.
- **Cause:** `SharingPayers` saw only jobs whose own rows have the policy, so nothing read the retry's confirmation.
- **Fix:** With each event that has the policy, it also gets that event's confirmed jobs, under the policies that they inherit.
- **Rejected:** Also recording the confirmation in the batch that has the row. Two entries are not atomic, and that row can have another payer.
- **Cost:** An event of several batches with a confirmation has those jobs read. The search for sharing payers reads the declarations of each batch that has the policy. An export that does neither reads the same as before.
- **Tests:** `the_confirmation_of_an_unpaid_retry_that_inherits_its_policy_shares_it`, and the [payment model](../payment-model.md#confirmations).
