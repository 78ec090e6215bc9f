# A follower's state sync collapsed on a slow link

**Found by** a model that tested the core.

**Symptom.** At 2 Mbit/s, a follower had received 83 MB of a state of 7 MB after 331 s, and made no progress.

**Cause.** The sync client repeats a request after 10 s. Over HTTP the earlier one continued, so the requests multiplied until all timed out.

**Fix.** First, parts used the [transfer budget](../transfer-budget.md), and one that had not started in 10 s was dropped. The follower was then ready after 63 s and 15.3 MB,
because the peer protocol still asked for each part once a second. Now each part is [one download](../transfer-budget.md#the-largest-transfers) from any validator that offers the state.

**Test.** `a_state_sync_ends_on_a_slow_link`, `faulty_validators_delay_a_state_sync_on_a_fast_link_only_by_seconds`.
