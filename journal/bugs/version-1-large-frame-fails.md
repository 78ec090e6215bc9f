# On machine version 1, a frame of 16 MiB failed although the stack held it

- **Found by:** The tester of frames, a model. A regression of [frame-skips-stack-guard](frame-skips-stack-guard.md).
- **Symptom:** `double grid[1500][1500]` in a stack of 32 MiB failed with a store fault.
- **Cause:** `rewrite.awk` applied the stack size of version 2 to version 1, where the model sets it.
- **Fix:** There the limit is 2 GiB. The stack is at the start of RAM, so the probe of a smaller frame that exceeds it faults.
- **Cost:** None.
- **Test:** `a_frame_fails_on_machine_version_1_only_if_it_exceeds_the_stack`.
