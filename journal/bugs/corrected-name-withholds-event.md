# A renamed batch still counted as the payer of its former event

- **Found by:** The tester of corrections, a model.
- **Symptom:** Two batches had swapped event names, and one paid. After both were corrected, the other was a duplicate, and its export omitted the payment.
- **Cause:** The ledger removed a batch's payments from its former event only if another batch remained in it.
- **Fix:** Every change of a declared event by `payment declare` removes them.
- **Cost:** A later submission under the former name [is refused](renamed-event-pays-retry-twice.md).
- **Tests:** `a_renamed_batch_no_longer_pays_for_its_former_event`, and the random histories of `Scenario::SwappedNames`.
