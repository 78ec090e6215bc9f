# The excess of a pooled policy took quadratic time

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** An export of 10,000 jobs took 100 s of CPU instead of 0.3 s.
- **Cause:** Each payment was compared with every other.
- **Fix:** Totals and limits are kept for each group of payers.
- **Test:** None of the cost; the tests of debts cover the result.
