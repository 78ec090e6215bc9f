# Two beneficiaries' statements each had the whole limit due

- **Found by:** A model that tested the clients.
- **Symptom:** Each had 500.00 due under a limit of 600.00.
- **Cause:** A statement planned only the batches that have its beneficiary.
- **Fix:** It plans every job that has or inherits one of its policies.
- **Cost:** 8 bytes of memory for each job of the owner.
- **Test:** `a_statement_counts_what_another_beneficiary_has_due_first`, and the payment model.
