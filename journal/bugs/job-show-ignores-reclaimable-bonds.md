# `job show` reported missing funds that a challenge could reclaim

- **Found by:** A model, as a remainder of [offline-coverifier-locks-challenge-bond](offline-coverifier-locks-challenge-bond.md).
- **Symptom:** A verifier's funds were in the bonds of its confirmations. `job show` said that a disputed job was waiting for that verifier's funds.
- **Cause:** `fetch_wait_reasons` counted only the balance. The dashboard was a wrong guess: `fetch_shortages` counts all bonds.
- **Fix:** It adds `BondSums::get_reclaimable_amount`, which the ledger uses too. `ConfirmationBonds` became a table that clients read, with the same encoding.
- **Cost:** Two more reads for each verifier without a claim.
- **Test:** `a_verifier_that_can_reclaim_a_bond_lacks_no_funds`.
