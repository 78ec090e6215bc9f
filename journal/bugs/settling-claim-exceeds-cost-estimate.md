# A claim that settled its job exceeded its estimated time

- **Found by:** A model, with the ledger's test `random_disputes_keep_every_bond_posted_or_under_a_lien`.
- **Symptom:** The last of four verifiers' claims was metered at 90 µs and estimated at 72 µs. It was not measured on a network.
- **Cause:** After the window's deadline, that claim settles the job and refunds its claims. The estimate covered only the admission.
- **Fix:** A leader adds 20 µs per earlier claim, up to 16, to a verifier's claim after the deadline. No state or fee changes.
- **Cost:** Estimating a claim reads one more row, or two after the deadline. A block holds fewer late claims of verifiers.
- **Test:** `the_last_verifiers_claim_is_charged_for_the_settlement`.
