# A held penalty and the lease that would end it waited for each other

- **Found by:** The tester of bonds, a model.
- **Symptom:** The only executor had one bond and 0.50. After an overrun it was never leased the job again.
- **Cause:** The held penalty (S9) came out of that bond, and only a claim returned it.
- **Fix:** A penalty that the other funds do not cover is a lien, which stops transfers but not leases. If it is burned, it is a debt.
- **Rejected:** Holding only what is spare. A hoarder would keep its balance empty.
- **Tests:** `a_held_penalty_does_not_take_the_bond_of_the_next_lease`, `a_hoarder_without_free_funds_pays_its_held_penalty_from_its_bond`.
