# A guest ended a large executor through the limit on mappings

**Found by** the tester of the known issues, a model. 256 jobs that wrote one byte every 4 MiB killed the executor with `SIGSEGV`, at every start.

**Cause.** Write tracking splits a job's mapping at each written region. At `vm.max_map_count`, `mprotect` failed, which counted as a crash.

**Fix.** If `mprotect` fails, the whole writable range is unprotected and marked as written, which merges its mappings. That alone would leave
the process at the limit, where any allocation can abort it. So the same happens once all threads together have 8,192 isolated regions.

**Cost.** Such a job rehashes all its RAM at the next checkpoint. **Test.** `sparse_writes_complete_at_the_limit_on_mappings`.
