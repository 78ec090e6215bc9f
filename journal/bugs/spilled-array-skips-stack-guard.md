# A spilled variable-length array of plain clang overwrites the heap

- **Found by:** The tester of frames, a model. A case of [stock-frame-skips-stack-guard](stock-frame-skips-stack-guard.md), under which it is open.
- **Symptom:** With 12 arrays in one function, one of 2 GB, clang without the SDK pays 110,042.00 for 42.00 at `-O1` to `-O3` and `-Os`. The native build gets SIGSEGV.
- **Cause:** Machine version 3 looks one instruction ahead, and clang emits `sub a0, sp, a0; sd a0, -112(s0); mv sp, a0`.
- **Rejected, not built:** A longer lookahead misses a conditional `alloca`, which jumps to the move. Trapping on the move alone would fail a coroutine's switch to a stack in the heap.
- **Test:** Expected to fail, `no_spilled_array_of_clang_skips_the_gap_below_the_stack_without_the_sdk`.
