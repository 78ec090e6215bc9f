# A benchmark could count no workers

- **Found by:** The test `night_benchmark_reports_disputes_and_no_violation`, once on a loaded machine.
- **Symptom:** A figure of the report was null. Of those that the test reads, only `floor_s` can be, if no worker is counted.
- **Cause:** By the code, the benchmark's client was newer than the one that had seen the registrations, so a lagging validator could serve it an earlier state. It was not reproduced.
- **Fix:** The benchmark keeps the client that has started the network.
- **Cost:** None.
- **Test:** That test. None forces the lag.
