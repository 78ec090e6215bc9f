# Start states used the disk reserve

**Found by** the tester of replays, a model.

**Symptom.** One state of 550 MiB left 765 MiB free, below `min_free_disk_mib`.

**Cause.** The [files of start states](held-start-state-blocks-other-owner.md) could take half of all free space.

**Fix.** Only the space above the reserve counts.

**Cost.** A validator near its reserve recomputes the segment.

**Test.** `a_state_file_does_not_use_the_disk_reserve`.
