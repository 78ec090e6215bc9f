# A follower's state sync collapsed on a slow link

**Found by** a model that tested the core.

**Symptom.** At 2 Mbit/s, a follower had received 83 MB of a state of 7 MB after 331 s, and made no progress.

**Cause.** The sync client repeats a request after 10 s. Over HTTP the earlier one continued, so the requests multiplied until all timed out.

**Fix.** Parts use the [transfer budget](../transfer-budget.md), and one that has not started in 10 s is dropped. The follower was then ready after 63 s and 15.3 MB,
blocks and surveys included. A part can still arrive twice.

**Test.** `downloads_on_a_link_whose_rate_falls_end_with_little_overhead_and_prompt_polls` covers the call that the follower makes, but runs no follower.
