# A repeated export denied a recorded run

- **Found by:** The payments tester, a model.
- **Symptom:** `no run was recorded`, for a run that a concurrent export had just recorded.
- **Cause:** The run was looked up before the preview, which then found nothing payable.
- **Fix:** It is looked up again after the preview.
- **Cost:** One read.
- **Test:** `an_export_finds_a_run_that_is_recorded_during_its_checks`.
