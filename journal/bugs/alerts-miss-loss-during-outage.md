# Alerts missed a penalty during a worker's long outage

**Found by** a model that tested the operator's tools.

**How it showed.** By reading, and then in `promtool`: `GerdtLeaseExpired` and `GerdtBondSlashed` stayed silent if the worker had been down for over
an hour.

**Cause.** `delta` over one hour saw no sample from before the outage.

**Fix.** Both alerts also compare with the last sample that is over an hour old, up to 30 days back.

**Cost.** Prometheus reads 30 days of two series per worker.

**Test.** "a loss during a long outage raises its alert for an hour" in `alerts.test.yml`.
