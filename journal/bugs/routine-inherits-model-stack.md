# The routine inherited the model's stack

**Found by** a model that tested the machine. A routine that summed into an uninitialized local array paid 99,250.00 for 75,000.00.

**Cause.** Nothing cleared the stack between the two programs.

**Fix.** In [machine 5](../machine-5.md) the step that starts the routine also replaces the stack by zeros. A loop in the runtime would add over two million steps to each job, and so exceed small step limits.

**Cost.** That step's witness has one more proof, within the old limit. A system call still leaves a few KiB below `sp`, where the C library leaves bytes on Linux too.

**Test.** `generated_system_calls_agree_with_qemu`, `the_start_of_a_routine_agrees_in_traces_dissections_witnesses_and_replays`.
