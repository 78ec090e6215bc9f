# A worker that is PID 1 discarded a SIGTERM during its start

**Found by** the tester of shards, a model.

**Symptom.** As the first process of a container, an executor or watcher that got SIGTERM in its first 0.1 to 0.4 s ignored it,
registered, locked its deposit and ran on. Release 0.4.0 does the same.

**Cause.** The worker installed its handlers after reading its files and running the self-test. The kernel discards a signal to PID 1
that has no handler. `gerdt watch` was not affected: as PID 1 it installs its handlers first.

**Fix.** The command first installs handlers that exit with code 0. The worker disables them once those that drain it are installed.

**Rejected.** Installing the draining handlers first. A start that blocks on a file would then ignore both signals, and the worker
would register before it drains.

**Cost.** A worker that is not PID 1 now exits with code 0 during its start, instead of by the signal. A signal in the milliseconds
before the command line is parsed is still discarded for PID 1, as with every command.

**Test.** `a_starting_worker_handles_sigterm_and_sigint` in the CLI's `limits`.
