# A decimal comma and rounded ids reached the payment file

- **Found by:** The known-bugs tester, a model.
- **Symptom:** `3,75` paid 100,000.00 instead of 175,000.00, and 41 beneficiaries became 6.
- **Cause:** A decimal point in `limit` was trusted for `input`. The id check counted distinct ids, which rounding
  merges, and one intact id disabled it.
- **Fix:** A decimal comma is refused in any file if it is the cell's only number. Ids are refused if random ones would
  have their zeros with a probability below 10^-5: among the distinct ids, or among the rows if most rows have such an
  id.
- **Rejected:** Counting rows alone refuses an honest file whose largest beneficiary ends in 0.
- **Cost:** Five jobs of one honest id that ends in 0 look the same as five rounded ids, so `--allow-zeroed-ids` accepts
  them. Fewer than five lost digits cannot be detected.
- **Test:** `long_ids_that_rounding_has_merged_are_refused`, `an_input_with_a_localized_number_is_refused`.
