# Declaring one paying batch hid another

- **Found by:** The declarations tester, a model, in the fix of [undeclared-retry-exported-first-pays-twice](undeclared-retry-exported-first-pays-twice.md).
- **Symptom:** Under 0.4.0, Monday's retry and Tuesday were paid. After the upgrade and Tuesday's declaration, Monday paid 5 of 5 jobs again.
- **Cause:** The index held only the newest payment without a named event, and that batch's declaration deleted it.
- **Fix:** Displaced payments are kept, and the next newest takes the row.
- **Cost:** A row per displaced payment. An old night that is declared late needs a declaration of each newer one that paid its job ids.
- **Test:** `a_job_is_ambiguous_until_every_newer_payer_has_an_event`.
