# The host's floating-point mode changed results

**Found by** the tester of outside reports, a model. With a preloaded library that flushes subnormal numbers to zero, an honest executor
computed another trace and was slashed.

**Cause.** The interpreter's fast path uses the host's instructions in the thread's mode. Only translated code set the mode, and it never restored it.

**Fix.** `Instance`, through which every execution in a worker, replay child, command or Python process runs, sets the default mode for each
run and then restores the caller's. The self-test needs no subnormal case, because no mode reaches it. The code for AArch64 was not run.

**Cost.** Two writes of the mode per run of steps. **Test.** `the_threads_floating_point_mode_changes_no_result_and_is_restored`.
