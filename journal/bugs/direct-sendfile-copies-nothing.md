# An unchecked `sendfile` copied nothing

**Found by** a model that tested machine 5. It paid 0.00 for 75,000.00, as did `copy_file_range` and `statx`.

**Cause.** They gave `ENOSYS`, on which the libraries of C++ and Rust fall back, but glibc's own functions do not.

**Fix.** Machine 5 implements all three. A direct `mremap` still gets the `ENOMEM` that runtime.md lists, because `realloc` needs it.

**Test.** The operations `copy` and `statx` of `generated_system_calls_agree_with_qemu`.
