# A restarted `gerdt watch` needed a validator of the genesis

**Found by** a model that tested the operator's tools.

**How it showed.** With three validators replaced and the fourth down, a restarted `gerdt watch` retried for ever, and 4 of 4 lies became final.
Workers' metrics showed `connected 0`.

**Cause.** The client for the account check and the metrics had no height file.

**Fix.** It shares the worker's.

**Cost.** None.

**Test.** `a_restarted_watch_needs_no_url_of_the_genesis`.
