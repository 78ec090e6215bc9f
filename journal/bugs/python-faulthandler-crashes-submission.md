# A later handler of `SIGSEGV` made the next execution kill the process

**Found by** the tester of the clients, a model. `faulthandler.enable()` between two calls of `submit_batch` killed the interpreter. `batch run-local`
died if its parent had blocked the signal.

**Cause.** Write tracking takes a `SIGSEGV` at the first write to each region. Its handler was installed once, and the signal was never unblocked.

**Fix.** Each run installs the handlers and unblocks both signals, and the last run to end restores the process's handlers. Reinstalling without
restoring was rejected: each handler would record the other as its predecessor, and a real crash would pass between them for ever.

**Not covered.** A handler that another thread installs in the middle of a run. A process has only one per signal.

**Cost.** Four to six system calls per run. **Test.** `a_later_signal_handler_or_a_blocked_signal_stops_no_job`.
