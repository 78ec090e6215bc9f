# `GerdtWatchMissed` was silent for jobs that were missed before the first scrape

**Found by** a model that tested the clients and connectors.

**How it showed.** The gauge was 1 from its first sample, and the alert never fired.

**Cause.** `delta` needs an earlier, lower sample, and the gauge restarts with its process.

**Fix.** The alert fires if the gauge is positive, and has changed or had a gap within the hour. The comparison of
[alerts-miss-loss-during-outage](alerts-miss-loss-during-outage.md) would miss a restart that ends at an equal or lower count.

**Cost.** A failed scrape can repeat the alert for jobs that it has already reported.

**Test.** "jobs missed before a first scrape or during a restart raise their alert for an hour" in `alerts.test.yml`.
