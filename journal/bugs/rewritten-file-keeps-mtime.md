# Rewriting the newest file kept its time

**Found by** a model that read the runtime of machine 5. A model that tests whether a step has rewritten its output took it for unchanged.

**Cause.** A write advanced a file's time only if another file was newer.

**Fix.** [Every write](../file-times.md) advances it, by a microsecond.

**Test.** The operation `rewrite` of `generated_system_calls_agree_with_qemu`.
