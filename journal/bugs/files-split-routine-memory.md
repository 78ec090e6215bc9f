# The model's files split the routine's memory

**Found by** a model that tested the machine. After a model that held 35 MiB when it wrote a file, the routine could not allocate 40 of its 64 MiB.

**Cause.** Files stayed where the model's heap had had space for them.

**Fix.** Before the routine starts, machine 5 moves them to the end of RAM.

**Cost.** By count, about 0.4 steps for each byte of the files, unless they are there already.

**Test.** `a_routine_can_map_all_memory_that_the_files_leave`, `generated_system_calls_agree_with_qemu`.
