# `inquire(file=path//"/.")` took a file for a directory

**Found by** a model that tested machine 5. With that usual test of Fortran, a model skipped its inputs and paid 0.00 for 75,000.00.

**Cause.** The runtime dropped a final `.` without testing what precedes it. The generator never produced one.

**Fix.** Such a path needs an existing directory, as on Linux.

**Test.** `generated_system_calls_agree_with_qemu` now ends paths with `/.`.
