# A later handler of `SIGSEGV` made the next execution kill the process

**Found by** the tester of the clients, a model. `faulthandler.enable()` between two calls of `submit_batch` killed the interpreter. `batch run-local`
died if its parent had blocked the signal.

**Cause.** Write tracking takes a `SIGSEGV` at the first write to each region. Its handler was installed once, and the signal was never unblocked.

**Fix.** Each run installs the handlers and unblocks both signals, and the last run to end restores the process's handlers. Reinstalling without
restoring was rejected: each handler would record the other as its predecessor, and a real crash would pass between them for ever.

**A handler that another thread installs in the middle of a run** gets the next fault. `faulthandler` then restores the translator's handler and raises the signal again,
which the translator took for a crash of the host. It now ignores a signal that a job's thread has sent to itself, and handles the fault when it recurs.
In eight runs of each release, `faulthandler` got a fault three times: 0.6.0 died each time, and the fix finished each time.

**Not covered.** That `faulthandler` still prints its report, and a thread that removes the handler, or installs one that exits, still ends the process: it has only one per signal.
A subprocess would avoid both, and was not built. The package has no executable of its own, and `sys.executable` is no interpreter in an embedded Python.

**Cost.** Four to six system calls per run. **Tests.** `a_later_signal_handler_or_a_blocked_signal_stops_no_job`, `a_crash_reporter_that_another_thread_installs_during_a_run_stops_no_job`.
