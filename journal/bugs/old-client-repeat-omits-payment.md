# Release 0.4.0 repeated a new run without its payout of 2^31 - 1

- **Found by:** The tester of migrations, a model.
- **Symptom:** A new client recorded a run with a payout of 21,474,836.47. A client of 0.4.0 repeated the run, wrote a file without that payout and exited with 0.
- **Cause:** [The earlier fix](old-client-omits-exact-payout.md) covered only the runs that release 0.4.0 records. That release also reads a new client's runs, and takes the tagged payout for an invalid one.
- **Fix:** When a run pays a tagged payout, its check writes a `PaymentControls` row that release 0.4.0 cannot decode, before the run is published. The ledger refuses that decision in a transaction.
- **Rejected:** Writing the row at every new run, which would lock that release out of batches that it reads correctly.
- **Cost:** Release 0.4.0 can no longer read the payments of such a batch, its earlier runs included. Its new runs needed [their own fix](old-client-records-unreadable-run.md). `PaymentDecision` has a sixth variant.
- **Tests:** `release_0_4_0_cannot_decode_the_payments_of_a_batch_that_has_paid_a_tagged_payout`, `an_owner_cannot_send_the_decision_that_excludes_release_0_4_0`.
