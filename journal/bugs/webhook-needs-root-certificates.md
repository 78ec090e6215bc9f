# A plain HTTP webhook needed root certificates

**Found by** a model that tested events.

**Symptom.** On a machine without any, `events --webhook http://...` exited with `builder error`. Posts also had no `User-Agent`, which some firewalls require.

**Cause.** The HTTP client loaded the system's roots for every URL.

**Fix.** It loads them only for HTTPS, and sends `gerdt/VERSION`.

**Test.** `no_event_is_lost_across_a_kill_a_refusing_webhook_or_a_lost_log`.
