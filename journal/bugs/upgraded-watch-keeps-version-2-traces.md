# An upgraded watcher reused traces of machine version 2

- **Found by:** The tester of upgrades, a model.
- **Symptom:** The ledger refused each challenge of an upgraded `gerdt watch`, and 250,000.00 settled unverified for 0.00.
- **Cause:** Release 0.4.0 had saved traces of version 2 for a batch of version 3, and their checksum did not show it.
- **Fix:** Traces have a new format tag. One with the old tag is loaded only for a batch of version 1 or 2.
- **Cost:** Those jobs run again.
- **Test:** `a_trace_is_loaded_only_undamaged_and_for_its_chain_engine_and_job`.
