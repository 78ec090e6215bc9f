# A rule change reprices the extensions of admitted jobs

- **Finder:** the tester of disputes, a model.
- **Symptom:** Validators doubled `min_bond` while `gerdt watch` extended a lie. Its funds ran out, and the lie became final.
- **Cause:** The price used the current `min_bond`. The watcher also derived a job's bond and price from the current rules.
- **Fix:** A job's admission stores `min_bond`. The watcher plans with the stored terms of each lie and due job. Its reserve for a
  later lie uses the highest of the current `min_bond` and those of its other jobs.
- **Failed attempt:** Reading only the oldest job missed those that were admitted between a rise and a fall.
- **Cost:** 8 bytes per unpruned job, and one row for each height of admission. The watcher reads up to 32 evenly spaced ones per spending plan.
- **Tests:** `a_rule_change_keeps_the_extension_price_of_an_admitted_job`, `the_reserve_covers_the_oldest_job_after_a_fall_of_a_high_min_bond`,
  `the_reserve_covers_a_job_that_was_admitted_between_a_rise_and_a_fall_of_min_bond`.
