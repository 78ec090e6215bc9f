# A night and its declared retry were both paid

- **Found by:** The payments tester, a model.
- **Symptom:** A batch with `--retry-of night` was exported. After `payment declare night --event flood`, the export of
  `night` paid the four changed jobs of six again.
- **Cause:** The client copied the original's event into the retry once. The ledger did not know the relation.
- **Fix:** The ledger stores each retry's original. A declaration updates the batch and its direct and indirect retries
  in one transaction, and indexes what they have paid.
- **Rejected:** Declaring the retries from the client leaves them in different events after a crash or a race.
- **Cost:** Two rows per retry. A declaration pays for the check of each retry that has a run, and is refused above 256 retries.
- **Test:** `retries_follow_a_later_declaration_of_their_original`.
