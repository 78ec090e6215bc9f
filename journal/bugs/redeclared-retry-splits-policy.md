# A declaration hid the policy under which a job was paid

- **Found by:** The payment model, in seed 1002539 of 3,000 focused ones.
- **Symptom:** A retry without policy columns was paid under the period of a correction, and then declared a retry of the original. A correction with the original's period paid the rest, so one job got 120.00 although each period allows 90.00.
  The same followed from an abort of the correction, a move of the retry to another event, or a move of the batch whose policy it had inherited. After the first two, the retry's own next run paid the rest.
- **Cause:** A payment's row in the index never moves, but readers derived its policy from the present declarations, aborts and holds.
- **Fix:** While a payment of a job without policy columns stands, the job keeps the policy that the index has for it. The existing question about another policy then applies.
  Deriving it as of the run was rejected: the log has no position for an abort. Refusing the declaration would keep a wrong one from being replaced, and would miss the abort.
- **Cost:** Only if such a job can have inherited two policies: one read of their index. If its event has a replaced declaration, also the jobs of the batches that were once connected with it.
- **Limit:** A job that moves to an event in which no row has a limit for it has none for its rest.
- **Tests:** `a_declaration_does_not_hide_the_policy_that_a_payment_has_inherited` and the four after it.
