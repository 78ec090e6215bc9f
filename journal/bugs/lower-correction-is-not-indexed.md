# A copy of a correction without a payment paid in full

- **Found by:** A model that tested payments.
- **Symptom:** 900.00 was corrected to 800.00. The corrected file under another event paid 800.00 more.
- **Cause:** Only jobs with a payment in the run got keys, and `settle` and pain.001 recorded no run without payments.
- **Fix:** A run also indexes the results that an earlier payment covers. An export without a file records them in an empty run under another id.
- **Cost:** Such an export writes to the ledger. A correction that is never exported has no key.
- **Test:** `a_copy_of_a_correction_without_a_payment_stops_after_any_kind_of_export`.
