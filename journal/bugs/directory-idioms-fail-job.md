# `stat("..")` and `mkdir -p` failed a valid job

**Found by** a model that tested the machine. So did a write to a file after its `munmap`.

**Cause.** The runtime failed on every `..` in the root, reported a new directory's absent parent, and never forgot a mapping.

**Fix.** In [machine 5](../machine-5.md) a path may end in the root's `..` if only its status is read. `../x` still fails the job, because it would open `x`. `mkdirat` returns `ENOENT`, and `munmap` releases the file.

**Test.** `generated_system_calls_agree_with_qemu`.
