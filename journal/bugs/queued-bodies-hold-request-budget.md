# Queued requests of one address held the memory for bodies

**Found by** a model that tested the API.

**Symptom.** Beside keyless requests, 22 of 100 submissions got 503.

**Cause.** A body could be evicted while it arrived or waited for a height, but not while it waited for a thread.

**Fix.** Submissions, queries, moves, start states and uploaded validator changes stay evictable in their queues.
A request for a receipt returns its reservation once it is decoded.

**Cost.** An evicted submission gets 503 although a part of it may be admitted. Repeating it is safe.

**Limit.** A storage request cannot be evicted once its handler runs.

**Test.** `submissions_that_wait_for_a_thread_leave_memory_for_another_address`.
