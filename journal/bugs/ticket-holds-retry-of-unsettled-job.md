# A retry stayed held for a copy that was never paid

- **Found by:** The tester of export tickets and late closes, a model.
- **Symptom:** At protocol version 3, the export of an unsettled batch was killed. That of its retry held every job. The first batch settled unverified, so neither paid.
- **Cause:** The fix of [version-3-run-races](version-3-run-races.md) counted an unsettled copy as paid, and a hold is permanent.
- **Fix:** The later export fails without a hold or a run, until the copy has ended or the earlier run is recorded.
- **Cost:** The batch's other jobs wait too.
- **Test:** `an_export_of_version_3_holds_no_job_for_an_unsettled_copy`.
