# Without the SDK, a large frame skipped the gap below the stack

- **Found by:** The tester of the machine, a model. A remainder of [frame-skips-stack-guard](frame-skips-stack-guard.md).
- **Symptom:** Built by plain gcc, a local array of 2 GB overwrote the heap, and the job halted.
- **Cause:** Only the SDK checked frames. No memory layout helps, because addresses wrap at 2^32.
- **Fix:** In machine version 3, `add sp, sp, rs2` and `sub sp, sp, rs2` trap if they move `sp` below the stack, unless it was in RAM. That covers the fixed frames of
  gcc and clang, and gcc's variable ones. Translated code needs no new exit: it loads from the null guard exactly on an overflow, and the equivalence proof demands that load.
- **clang's variable-length arrays and `alloca`:** They are `sub a0, sp, a0` or `add a0, a0, sp`, and then `mv sp, a0`. Alone, each is also a valid step: a difference of pointers,
  or a coroutine's switch. That was wrongly taken to exclude a fix. The first now traps if its result reaches the move. One instruction of lookahead was [too little](spilled-array-skips-stack-guard.md).
- **Cost:** Three comparisons and a load for each such instruction, and no step. A frame beyond the stack fails even if the model never accesses it, and so does switching stacks through `alloca`.
- **Tests:** `a_frame_that_ends_in_ram_traps_only_from_version_3`, `frames_of_every_size_agree_after_translation`, `no_frame_skips_the_gap_below_the_stack_without_the_sdk`,
  `no_array_of_clang_skips_the_gap_below_the_stack_without_the_sdk` and `no_array_of_a_clang_debug_build_skips_the_gap_below_the_stack_without_the_sdk`.
