# Retries evicted the uploads that were about to complete

**Found by** the tester of the network fixes, a model. It is a regression of the fix for [api-requests-exceed-validator-memory](api-requests-exceed-validator-memory.md).

**Symptom.** 4,000 senders whose uploads of 30 KB took 1.5 s got 4,296 replies in 15 s, and 25,744 closed connections. 2,000 senders got 18,601 replies.

**Cause.** Beyond 2,560 buffering connections a new body closed the oldest at once, and that one's retry closed the next.

**Fix.** Before a body above 4 KiB is read, it waits up to 2 s for a free slot, first-in, first-out. It does not wait if an address holds over
four slots more than its own, so one address cannot delay the others. The same senders got 32,091 replies and no close (one run).

**Rejected.** Refusing the newest body, or evicting a young one, would make it cheaper to exclude a challenge.

**Cost.** At the limit a body is up to 2 s late. A flood can cause that from the sender's address, or from 640 others.
A waiting connection keeps its read buffer, which the limit does not count.

**Limit.** If the backlog exceeds 2 s, or bodies declare no length, evictions resume.

**Tests.** `bodies_beyond_the_slot_limit_wait_for_those_in_progress`, `an_address_that_holds_every_slot_does_not_delay_another`.
