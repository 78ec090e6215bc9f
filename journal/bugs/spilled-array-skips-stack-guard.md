# A spilled variable-length array of plain clang overwrote the heap

- **Found by:** The tester of frames, a model. A case of [stock-frame-skips-stack-guard](stock-frame-skips-stack-guard.md).
- **Symptom:** With 12 arrays in one function, one of 2 GB, clang without the SDK pays 110,042.00 for 42.00 at `-O1` to `-O3` and `-Os`. The native build gets SIGSEGV.
- **Cause:** Machine version 3 looked one instruction ahead, and clang emits `sub a0, sp, a0; sd a0, -112(s0); mv sp, a0`.
  It also jumps to a shared move, masks the address for an alignment above 16, and at `-O0` subtracts from a copy of `sp`.
- **Fix:** An `add` or `sub` of any registers follows its result through 63 instructions and one jump. They span at most the four leaves that a witness may have.
- **Evidence for these bounds:** In 320 generated functions at six optimization levels, clang 14 emitted 12,877 such allocations. Each reached its move within 16 instructions and one jump.
- **Rejected:** Trapping on the move alone would fail a coroutine's switch to a stack in the heap, and on the subtraction alone an index such as `table[time - start]`.
- **Cost:** One more comparison per allocation. The witness of an `add` or `sub` can have four leaves, and loading a program decodes ahead of each.
- **Tests:** `no_spilled_array_of_clang_skips_the_gap_below_the_stack_without_the_sdk`, `a_subtraction_traps_only_if_its_result_reaches_the_stack_pointer`,
  `the_longest_lookahead_has_a_valid_witness_at_every_offset_in_a_leaf`.
