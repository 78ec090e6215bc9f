# A night with an event and its undeclared retry were both paid

- **Found by:** The history tester, a model.
- **Symptom:** A night with `--event` was submitted again with another limit and no option. If that retry was exported first,
  the night paid 7 of 8 jobs again.
- **Cause:** A named event answered for every other batch, even one that did not exist when it was named.
- **Fix:** The ledger indexes what batches without a named event have paid. Such a payment by a batch that is newer than the
  event's first one makes the job `ambiguous`, until the paying batch is declared.
- **Rejected:** The row of the newest paying batch cannot decide it, because the next night replaces that row. Treating older
  batches alike would stop every exchange's first night after the activation, so a new event still answers for those.
- **Cost:** A fifth row per job that a batch without a named event pays, and a row per event.
- **Test:** `an_event_does_not_answer_for_a_newer_batch_without_one`.
