# A chain at protocol version 3 paid every copy of a job

- **Found by:** An earlier review by a model, which listed it as a suspicion.
- **Symptom:** The exports of a night and of its retry both paid the same job.
- **Cause:** The ledger checks runs only from version 4, and the client held only the negative and NaN losses.
- **Fix:** Before a run of version 3, the client reads the owner's other batches and holds each copy of a job that they have paid.
- **Cost:** Such an export reads every batch that has a run. No copy can be paid on purpose until the activation.
- **Limit:** The holds and the run are separate transactions, so they [race](version-3-run-races.md).
- **Tests:** `a_run_of_version_3_holds_the_copy_of_a_paid_job` and `a_run_of_version_3_holds_a_loss_that_settled_at_the_limit`.
