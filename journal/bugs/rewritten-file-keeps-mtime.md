# Rewriting the newest file kept its time

**Found by** a model that read the runtime of machine 5. A model that tests whether a step has rewritten its output took it for unchanged.

**Cause.** A write advanced a file's time only if another file was newer.

**Fix.** It also does once the program has read a status. A second for every write would overflow Fortran's 32 bits in a long job.

**Test.** The operation `rewrite` of `generated_system_calls_agree_with_qemu`.
