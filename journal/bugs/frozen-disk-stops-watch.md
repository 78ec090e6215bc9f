# A stalled disk stopped `gerdt watch` silently

**Found by** a model that tested the watcher's fixes.

**How it showed.** During `fsfreeze` of the file system of `data_dir`, a funded watcher sent and logged nothing. A lie became final with 0.00 instead of 11,614.57.

**Cause.** Each reply with a new height wrote `data_dir/height` before it returned, under two mutexes that every other read needs.

**Test.** `watch_reads_while_a_write_of_the_height_file_blocks`.
