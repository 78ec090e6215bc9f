# A large dataset could not be uploaded at twice the documented uplink

**Found by** a model that tested the core.

**Symptom.** At 600 kbit/s, an upload of 256 MiB failed after 247 s and 18 MB, with no pack dispersed.

**Cause.** Four senders each had a request to every holder, and more to dispersers. They shared the uplink, and all timed out.

**Fix.** The [transfer budget](../transfer-budget.md). After 330 s and 24.6 MB, every validator then had 10 or 11 shards, of the 11 that the link can carry.

**Test.** `uploads_on_a_link_whose_rate_falls_end_with_little_overhead`.
