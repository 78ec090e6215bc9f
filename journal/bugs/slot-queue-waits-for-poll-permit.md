# One busy address delayed every body above 4 KiB by 2 s

**Found by** the tester of listeners, a model. [Poll permits](invalid-credentials-block-api.md) caused it, so no release has it.

**Symptom.** An address with 5,000 busy connections filled the buffer slots once. From then on other addresses' bodies waited for 2 s, although nearly all slots were free.

**Cause.** Priority inversion. The head of the shared slot queue waited for its own group's poll permit, so the queue never drained.
The queues for memory, start state chunks and metrics had the same mistake, and an evicted body kept its memory until its next permit.

**Fix.** A connection in one of those queues needs no permit. An evicted body gets one poll without one.

**Cost.** One cancellation token per connection.

**Tests.** `a_body_does_not_wait_for_the_poll_permit_of_another_in_the_slot_queue`, `a_body_leaves_the_memory_queue_without_a_poll_permit`, `an_evicted_body_frees_its_memory_without_a_poll_permit`.
