# The monitor counted a result as missing after it was stored

**Found by** a model that read the operator's tools.

**Symptom.** `gerdt_batch_missing_results`, and its alert, stayed above 0 for a day after a verifier's late upload.

**Cause.** A batch without pending jobs or uploads was never read again.

**Fix.** It is read while a result is missing, until its gauges expire.

**Test.** `the_monitor_stops_counting_a_missing_result_that_is_stored_late`.
