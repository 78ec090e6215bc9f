# A hold with overlapping ranges stalled every import

- **Found by:** A model that tested payments.
- **Symptom:** One entry took 8.2 billion insertions.
- **Cause:** Readers expanded ranges that the ledger does not check.
- **Fix:** Decisions are kept as intervals, and a reply counts each position once.
- **Cost:** A reply still costs one step for each payment of its run that it names.
- **Test:** `overlapping_ranges_are_not_expanded`.
