# Long jobs with data files kept other owners' jobs from loading

**Found by** a model that read the worker while it fixed the ledger's scheduler.

**How it showed.** By reading, and then in process: with two endless jobs that have data files on one thread, a third with a data file never started, although both were late and had lent their cores. A verifier would then not check that job.

**Cause.** A fair semaphore gave two permits per thread, in order of arrival, until each lease ended. Lending changed only the ranks in the pool, which the third lease never reached.

**Fix.** `LeasePermits` has the pool's ranks, and gets the same changes ([design](../lease-permits.md)).

**Cost.** A lease that loses its permit continues from its saved progress, like one that the pool cancels.

**Test.** `late_leases_with_data_files_yield_one_permit_to_the_leases_that_are_on_time`.
