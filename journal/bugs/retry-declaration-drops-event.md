# A job was paid twice after its batch lost its named event

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** A batch with `--event flood` was declared a retry of an undeclared one. It paid a job, and a later batch with
  `--event flood` paid that job again.
- **Cause:** A payer without a named event made a job ambiguous only if it was newer than the event's first batch. Here it
  was that batch.
- **Fix:** The comparison includes the first batch. A batch that is declared under another name still leaves its former
  event, which is the purpose of that declaration.
- **Cost:** The later batch needs `--retry-of`.
- **Test:** `a_batch_that_has_lost_its_named_event_makes_that_event_ambiguous`.
