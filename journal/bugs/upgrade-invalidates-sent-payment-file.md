# Sent files of 0.5.0 no longer verified or repeated

- **Found by:** A model that tested upgrades.
- **Symptom:** Placeholders were refused, a `city` column changed the bytes, and a debtor needed an address.
- **Cause:** Rules for new input ran on recorded runs.
- **Fix:** A migrated run reads its bank details by the rules of its release, and by today's if only those give its recorded digests. A file that was written skips later rules for its debtor.
- **Test:** `a_migrated_run_is_written_and_verified_with_the_rules_of_its_release`.
