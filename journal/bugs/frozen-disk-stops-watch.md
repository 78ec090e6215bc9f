# A stalled disk stopped `gerdt watch` silently

**Found by** a model that tested the watcher's fixes.

**How it showed.** During `fsfreeze` of the file system of `data_dir`, a funded watcher sent and logged nothing. A lie became final with 0.00 instead of 11,614.57.

**Cause.** Each reply with a new height wrote `data_dir/height` before it returned, under two mutexes that every other read needs.

**Fix.** After a worker has loaded its height file, a thread does all I/O on it and holds neither mutex that a read needs. Commands and Python still store each height before they use it.

**Cost.** One thread per client of a worker. A worker that is killed before the thread has stored a validator change restarts from the previous set.
A foreign file or a diverging change fails a later read instead of the current one.

**Limit.** A worker cannot start while the disk is stalled.

**Test.** `watch_reads_while_a_write_of_the_height_file_blocks`.

That test once failed under load, because it stalled the disk as soon as a height was stored. The check of the accounts stores one before
the watcher has started, so the test met the limit above. A stall immediately after that write reproduced the failure. It now waits for the watcher's first counts.
