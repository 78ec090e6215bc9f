# One address stopped every batch submission

**Found by** a model that tested the API.

**Symptom.** With 128 unfinished requests open, every body above 40 KiB got 503.

**Cause.** Bodies reserved memory from one first-come semaphore.

**Fix.** In every request budget, a body evicts the oldest unfinished bodies of addresses that hold more than it would.

**Cost, and what remains.** A mutex per large body. A complete body is not evicted while it waits for its `min_height`. The reply budget has no shares.

**Test.** `back_pressure::unfinished_bodies_of_one_address_leave_memory_for_another`.
