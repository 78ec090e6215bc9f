# The dashboard never loaded a second night on a slow link

**Found by** the tester of clients' requests, a model.

**Symptom.** At 10 Mbit/s, the page of 40,000 payable jobs showed only a timeout, and kept the link saturated.

**Cause.** The lookup among the paid jobs takes three proofs per job. It ran inside the browser's request, whose timeout after 60 s discarded it.
A lookup also expired 20 s after its start.

**Fix.** A task reads the snapshot. A lookup is reused until the owner's runs or declarations, or the protocol version, change.

**Cost.** A read continues after its page is closed. On that link, the first load and the refresh after each run still take minutes.

**Test.** `a_snapshot_outlasts_its_request_and_its_lookup_is_reused`.
