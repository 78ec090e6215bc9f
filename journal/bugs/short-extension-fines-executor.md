# With a small `base_lease_blocks`, a late executor is fined after a dispute

- **Found by:** The tester of expiries, a model.
- **Symptom:** With `base_lease_blocks = 10`, a connected executor paid 1.00 in two of three runs. With 80 it paid nothing.
- **Cause:** [The lease's extension](refused-claim-fined-after-dispute.md) is half of that parameter, and a worker repeats a refused claim after 8 blocks or more.
- **Fix:** No lease costs money, and none outlasts the first claim. See [Leases without fines](../leases-without-fines.md).
- **Test:** `a_late_executor_loses_nothing_to_a_dispute_that_outlasts_its_lease`.
