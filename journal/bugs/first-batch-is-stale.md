# A batch did not see that an older one joined its event

- **Found by:** The declarations tester, a model, in the fix of [undeclared-retry-exported-first-pays-twice](undeclared-retry-exported-first-pays-twice.md).
- **Symptom:** Of three attempts at a night, the third and then the first were declared. The third paid again what the second had paid.
- **Cause:** Each batch held a copy of its event's first batch.
- **Fix:** The ledger, clients and evidence read the event's one row.
- **Cost:** Two more reads when the payments of a declared batch are listed.
- **Test:** `an_older_batch_that_joins_an_event_protects_its_other_batches`.
