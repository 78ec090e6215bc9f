# A repeated export of a yen chain had other amounts

- **Found by:** A review of the clients, by a model.
- **Symptom:** One run gave 571052 JPY with `--payout-unit minor`, and 86448 JPY under the same payment ids with `hundredths`.
- **Cause:** The amounts depended on an option that nothing recorded.
- **Fix:** Before its file is written, an export records the unit as a named transfer from the owner to itself, which protocol version 3
  already applies at most once. Another unit is refused. `--replace-payout-unit` adds a revision, so that a wrong first choice strands no payment.
- **Rejected:** A field of the run would work only from version 5. A local file would not reach a second machine.
- **Cost:** One fee and two statement rows per run. The first export needs the owner's key. After a replacement, a stale read can still show the earlier unit.
- **Tests:** `a_repeated_yen_export_with_another_unit_has_no_other_amounts`, `only_one_of_concurrent_yen_exports_with_different_units_writes_a_file`.
