# A frame of 1 GiB skipped the gap below the stack

**Found by** the tester of the machine, a model. A local array overwrote the heap, and the job paid 180,621.83 for 94,371.84.

**Cause.** The gap has 944 MiB, and a frame can be larger. Addresses wrap at 2^32, so no gap is large enough.

**Fix.** The SDK's `rewrite.awk` checks every change of `sp` by a register. One of 16 MiB or more faults in the gap, and a smaller one is probed.
That covers fixed frames, variable-length arrays and `alloca`, in gcc, gfortran and clang. `-fstack-check` was rejected because clang 14 ignores it.

**Other compilers.** See [stock-frame-skips-stack-guard](stock-frame-skips-stack-guard.md).

**Cost.** Five instructions per frame above 2 KiB. The register `t6` is reserved. **Test.** `no_frame_skips_the_gap_below_the_stack`.
