# A scale or currency in free text was ignored

- **Found by:** A review by a model.
- **Symptom:** Limits under `Amounts in EUR m` or beside the remark `jpy` were paid as plain euros.
- **Cause:** Only a few spellings were known, and only the optional control totals detected the others.
- **Fix:** Titles, headings and remarks are searched for the common codes, names and scales. No list is complete, so a production chain also requires the sender's control totals or a waiver.
- **Cost:** A remark with another common currency's code needs `--ignore-column`.
- **Tests:** `a_scale_or_another_currency_in_free_text_is_refused`, `a_production_chain_needs_both_control_totals_or_a_waiver`.
