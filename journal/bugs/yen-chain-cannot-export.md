# A yen chain of release 0.3.0 could not export

- **Found by:** The known-bugs tester, a model.
- **Symptom:** Release 0.4.0 refused a new run, but wrote `573.43,JPY` for one that the old client had recorded.
- **Cause:** The chain stores hundredths, and only the operator knows what the program counts. The check applied only to
  new runs.
- **Fix:** Every export on such a chain needs `--payout-unit`, and converts the payouts to the currency's minor unit.
  `evidence verify` takes the same option.
- **Cost:** A repeat with another unit [gave other amounts](repeated-export-changes-unit.md). Python's
  `verify_evidence` has no such argument.
- **Test:** `a_yen_chain_of_version_3_exports_only_with_the_unit`,
  `payouts_are_rounded_to_the_minor_unit_and_capped_at_the_limit`.
