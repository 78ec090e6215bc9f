# Ordinary headings, titles, formats and totals were refused

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** `Limit (EUR)`, the titles `Payer,Nord AG,Period,2027` and `Country:,CHE`, the format `Fr.` in CHF, and a float's sum `9996700534.33006` each refused a valid file.
- **Cause:** No test kept files that must be accepted.
- **Fix:** A heading may name the chain's currency, a header needs a required column, and a total counts to the nearest minor unit.
- **Tests:** `test_an_ordinary_table_is_accepted`, `a_title_states_no_scale_or_other_currency`, `a_totals_row_is_no_job`, `a_chain_in_swiss_francs_accepts_their_abbreviation`.
