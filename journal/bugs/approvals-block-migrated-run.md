# An account with approvals was told to cancel a run of 0.5.0

- **Found by:** A model that tested upgrades.
- **Symptom:** Following that advice would pay a sent run again.
- **Cause:** The message took a migrated run for one that was exported without accounts.
- **Fix:** The refusal stays, because nothing proves the old accounts. It names the release and what works.
- **Test:** `an_account_with_approvals_is_not_told_to_cancel_a_migrated_run`.
