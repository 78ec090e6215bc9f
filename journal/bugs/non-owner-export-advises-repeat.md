# An export by another account was told to repeat

- **Found by:** A review by a model.
- **Symptom:** The new export of an unfunded account that does not own the batch said "cannot confirm the run; repeat the export".
- **Cause:** The [barrier transaction](stale-export-omits-release.md) failed for its fee before the ledger checked the owner.
- **Fix:** If a write of such an export fails, the error names the batch's owner.
- **Cost:** None.
- **Test:** `a_new_export_by_another_account_names_the_owner`.
