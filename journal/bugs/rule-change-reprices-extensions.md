# A rule change reprices the extensions of admitted jobs

- **Finder:** the tester of disputes, a model.
- **Symptom:** Validators doubled `min_bond` while `gerdt watch` extended a lie. Its funds ran out, and the lie became final.
- **Cause:** The price used the current `min_bond`. The watcher also derived a job's bond and price from the current rules.
- **Fix:** A job's admission stores `min_bond`. The watcher plans with the stored terms of each lie and due job. Its reserve for a
  later lie uses the higher of the current `min_bond` and that of its oldest other job.
- **Cost:** 8 bytes per unpruned job, and one more row in the watcher's read of its funds.
- **Tests:** `a_rule_change_keeps_the_extension_price_of_an_admitted_job`, `a_lower_min_bond_does_not_lower_the_reserve_for_an_admitted_job`.
