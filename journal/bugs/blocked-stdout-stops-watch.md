# A blocked standard output stopped the watcher

**Found by** the tester of disputes, a model.

**Symptom.** After Ctrl-S on its terminal, a funded and idle `gerdt watch` let a lie become final and logged nothing.

**Cause.** The poll loop printed the counts itself, and every node wrote its logs on the thread that logged. Errors were ignored, but a
blocked write is no error.

**Fix.** A thread prints the latest counts from the channel that the metrics already read. Daemons log through a queue of 4,096 lines
with its own thread, and report how many they dropped. Other commands still write directly, so that they lose nothing behind a pager.

**Rejected.** `O_NONBLOCK` on the descriptors is shared with the shell and the other end's writers. `tracing-appender` has such a queue,
but not the wait for a last line, which the `error:` line needs.

**Cost.** One thread per daemon and one more in `gerdt watch`. A slow reader sees only the latest counts. SIGKILL loses queued lines. A daemon that ends waits up to 2 s
for a blocked standard error.

**Tests.** `output_faults::a_watcher_challenges_while_its_output_blocks` and `a_validator_makes_blocks_while_its_log_blocks_or_fails`.
