# A forked Python process hung in a dataset upload

**Found by** a model that tested the clients.

**How it showed.** After the parent had uploaded a dataset, `upload_dataset` never returned in a child with its own `Client`.

**Cause.** Packing ran a parallel iterator on a blocking thread, and so started rayon's global pool, which a child inherits without its threads.

**Fix.** Packing has its own pool. The client's pool would not do, because its futures are polled there.

**Test.** `packing_does_not_use_the_global_pool_which_a_forked_process_lacks`.
