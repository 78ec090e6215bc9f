# The dashboard was green on bad nights

**Found by** a model that tested the dashboard.

**How it showed.** An abort turned a missed cut-off into "settled". A cancelled batch, and one whose jobs all failed, were "settled" too. A verifier
without funds was "on time", as was a batch past its cut-off with no validator reachable. Paid duplicates stayed payable for 18 s, and the age of the
data was up to 16 s too low. `#batch=1` ignored the batch named `1`, a search kept a hidden filter, and two messages misled.

**Cause.** The verdict took "no job is unsettled" for success, and read no funds. The browser kept the last verdict when a refresh failed. The lookup
of duplicates expired only by time, and an outage's age changed only when a poll ended.

**Fix.** The verdicts *incomplete* and *jobs failed* are new, and placeholders are hidden. Blockers come from the client's view of workers and funds.
The browser derives the verdict again as the data ages. A run or declaration of the owner ends the lookup's reuse. The age counts from the last new
height. The number of cancelled jobs cannot be shown, because a cancellation overwrites it on the ledger. A crashed watcher still shows only once a
lease is late.

**Cost.** Three more ranges per batch of the owner in each refresh, and a status read every 0.5 s in place of 3 s.

**Test.** `dashboard::verdicts` and `dashboard_shows_payments_and_never_another_job_or_batch`.
