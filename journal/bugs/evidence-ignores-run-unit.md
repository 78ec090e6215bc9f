# Evidence did not know the payout unit of a run

- **Found by:** A review of the payment fixes, by a model.
- **Symptom:** A bundle without a record of the unit accepted a file in either. After `--replace-payout-unit` in a later run, evidence rejected
  the sent file of an earlier run, whose repeated export also had other amounts.
- **Cause:** Only the batch had a record, and its absence counted as agreement.
- **Fix:** Each run has a record too, which decides its repeated exports and its evidence.
- **Limit:** A run has one valid file. If its own unit is replaced although the file was sent, it must be replaced back.
- **Cost:** One transfer per run, with the owner's key. A bundle from before a run's first file must be exported again.
- **Tests:** `evidence_without_a_recorded_payout_unit_accepts_none`, `a_run_keeps_its_payout_unit_if_a_later_one_replaces_it`.
