# Unread replies and waiting uploads of one address took the memory of all

**Found by** a model that reviewed the fix for [one-address-holds-request-budget](one-address-holds-request-budget.md).

**Symptom.** One address that read no replies left all others pages of 40 KiB and refused downloads, and replies of one large row exceeded
the budget. Uploads with a future `min_height` held their endpoint's budget for 8 s each.

**Cause.** Only unfinished bodies could be evicted, and a reply whose reservation failed was sent anyway.

**Fix.** Every reservation whose duration the client chooses is evictable: a body that waits for a height gets 503, and an unsent reply loses
its connection. Every reply needs a reservation. One that cannot be truncated may also evict replies of its own address, so that a watcher
on that address can still read a program. Downloads may not, because those of a slow link would evict each other before any is complete.

**Cost.** While a budget is full, the slow reader that holds most of it loses connections and retries. Unread downloads still exclude other
downloads of the same address.

**Tests.** `an_unread_reply_loses_its_memory_and_its_connection_to_another_address`, `uploads_that_wait_for_a_future_height_leave_memory_for_another_address`,
`a_reply_beyond_the_budget_closes_the_oldest_connection_of_the_largest_address`.
