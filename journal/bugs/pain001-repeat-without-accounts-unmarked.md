# pain.001 without accounts was not marked for a recorded run

- **Found by:** The known-bugs tester, a model.
- **Symptom:** The file had no notice, and the corrected command could not replace it.
- **Cause:** Only the path of a new run treated it as a preview.
- **Fix:** `ExportRequest::is_preview` decides for both.
- **Cost:** None.
- **Test:** `pain001_of_a_recorded_run_is_a_preview_without_accounts`.
