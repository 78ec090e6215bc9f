# The dashboard never loaded a second night on a slow link

**Found by** the tester of clients' requests, a model.

**Symptom.** At 10 Mbit/s, the page of 40,000 payable jobs showed only a timeout, and kept the link saturated.

**Cause.** The lookup among the paid jobs takes three proofs per job. It ran inside the browser's request, whose timeout after 60 s discarded it.
A lookup also expired 20 s after its start.

**Failed attempt.** With only the task and the reuse, the tester's page was still blank after 200 s.

**Fix.** A task reads the snapshot. After 8 s of a lookup, the page shows the figures without it, and no green verdict.
A lookup is reused until the owner's runs or declarations, or the protocol version, change.

**Cost.** A read continues after its page is closed. On that link, the first lookup and the one after each run still take minutes.

**Tests.** `a_pending_lookup_shows_its_jobs_as_unexported` and `a_snapshot_outlasts_its_request_and_its_lookup_is_reused`.
