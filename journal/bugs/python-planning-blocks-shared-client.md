# Two submissions on a shared Python client disabled Ctrl-C

**Found by** the tester of the API, a model. With eight planning threads, `KeyboardInterrupt` came 22 to 25 s late.

**Cause.** Planning ran for seconds on the runtime's two threads, which also drove the timer of the signal check and every other call.

**Fix.** Planning runs on blocking threads, and the signal check waits on a channel instead of the runtime's timer.

**Cost.** None known. An interrupted plan still runs to its end in the background.

**Test.** `test_planning_threads_block_neither_reads_nor_signals`.
