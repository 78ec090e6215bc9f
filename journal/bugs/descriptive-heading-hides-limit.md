# `Aggregate limit (policy year)` was ignored

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** 50.00 was paid under a limit of 30.00.
- **Cause:** A descriptive last word decided before the rest of the heading.
- **Fix:** A heading with the name of an absent `aggregate_limit`, `payer`, `input` or `arguments` is refused. A column such as `Paid to date` is judged by its values.
- **Tests:** `a_descriptive_word_hides_no_term_of_a_payout`.
