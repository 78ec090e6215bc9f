# `bond withdraw` and `account show` ignored liens and debts

- **Found by:** A review of the clients, by a model.
- **Symptom:** A withdrawal of all free funds failed with "the action needs 8198.55, but the balance is 5598.56", and no command showed why.
- **Cause:** The commands read only the account's record.
- **Fix:** They read its lien and debt from the same state. `account show` prints both, a withdrawal leaves the lien, and a refused transfer names it.
- **Cost:** Two more lines and JSON fields in `account show`.
- **Test:** `a_lien_is_shown_and_a_withdrawal_leaves_it_in_the_balance`.
