# `submit_batch` hung in a forked process

**Found by** the tester of the API, a model. A child with its own `Client` never returned if its parent had planned a batch.

**Cause.** Planning used rayon's global pool, which a child inherits without its threads.

**Fix.** Each call plans in a pool of its own.

**Cost.** A call starts one thread per core.

**Test.** `test_forked_process_needs_its_own_client`.
