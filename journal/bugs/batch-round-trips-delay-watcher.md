# One round trip per batch drained a watcher

**Found by** a model that tested the independent watcher.

**Symptom.** With 2,000 one-job batches, one thread and 100 ms of latency, a watcher checked 9 jobs a second, and paid 10,896 for extensions.

**Cause.** A job read its batch's machine version while it held a core.

**Fix.** Discovery passes on the version that it has read. Programs and data files are still downloaded on the core, so an owner
with many of them makes [slow jobs](slow-jobs-drain-watcher.md).

**Test.** `an_execution_does_not_read_its_batch_again`.
