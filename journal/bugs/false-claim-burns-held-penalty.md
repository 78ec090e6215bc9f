# An honest executor was fined for a job that overran

- **Found by:** The tester of the core, a model.
- **Symptom:** No worker could execute a job in its declared time. A liar claimed at once, and the running executor lost its held penalty.
- **Cause:** The penalty was burned when the claim was admitted. Two more paths fined the executor: a watcher that answered a second
  lease from its cache counted as on time, and a claim just before the expiry left no time to decline.
- **Fix:** Finality resolves the penalty, and burns it only if the punctual worker's account has claimed the final trace. A watcher that may have
  executed the job before does not count (S9). A first claim leaves late executors half of `base_lease_blocks` (S4).
- **Cost:** The penalty stays locked until finality. A hoarder keeps it if the first punctual worker lies, or if only a watcher that follows a slow one is punctual.
- **Tests:** `a_false_claim_that_is_on_time_burns_no_held_penalty`, `a_watcher_that_answers_a_second_lease_from_its_cache_burns_no_held_penalty`
  and `a_claim_just_before_an_expiry_leaves_the_executor_time_to_decline`.
