# writev advanced the clocks for each of its vectors

**Found by** a model that tested [the clocks](../file-times.md), in the change that let writes advance the monotonic ones. No release had it.

**Symptom.** A model with a budget of 1 s wrote 1,024 cells with one `writev` in each of 1,500 time steps. qemu-user needs 0.1 s and pays 150,000.00. The job's budget ended after 969 steps, and 96,900.00 became final.

**Cause.** Each new time of a file took a microsecond. `writev` sets one for each vector, and `sendfile` and `copy_file_range` for each 4 KiB.

**Fix.** The microsecond belongs to the system call, however many times it sets.

**Test.** `the_time_of_a_system_call_does_not_grow_with_its_parts`.
