# A job was paid twice after its batch lost its named event

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** A batch with `--event flood` was declared a retry of an undeclared one. It paid a job, and a later batch with
  `--event flood` paid that job again.
- **Cause:** A payer without a named event made a job ambiguous only if it was newer than the event's first batch. Here it
  was that batch.
- **Fix:** The comparison includes the first batch. A batch that is declared under another name still leaves its former
  event, which is the purpose of that declaration.
- **Cost:** The later batch needs `--retry-of`.
- **Replaced by:** [retry-declaration-pays-duplicate](retry-declaration-pays-duplicate.md), which refuses the declaration.
- **Test:** `a_batch_cannot_lose_its_named_event`.
