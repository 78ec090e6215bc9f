# An export reported a height without its run

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** Evidence of a greater height than that of `payment export --json` lacked the run.
- **Cause:** The summary had the run's `end_height`, which since `RecordObservedRun` can precede its block.
- **Fix:** The summary has the client's latest verified height.
- **Cost:** The height differs between repeated exports.
- **Test:** `an_export_reports_a_height_that_has_its_run`.
