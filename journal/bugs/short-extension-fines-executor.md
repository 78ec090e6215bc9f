# With a small `base_lease_blocks`, a late executor is fined after a dispute (open)

- **Found by:** The tester of expiries, a model.
- **Symptom:** With `base_lease_blocks = 10`, a connected executor paid 1.00 in two of three runs. With 80 it paid nothing.
- **Cause:** [The lease's extension](refused-claim-fined-after-dispute.md) is half of that parameter, and a worker repeats a refused claim after 8 blocks or more.
- **Still open:** No fix was tried. The extension could have a minimum of 16 blocks.
- **Test:** `a_late_executor_has_time_for_its_next_claim_with_a_short_base_lease` is expected to fail.
