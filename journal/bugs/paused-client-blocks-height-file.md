# One paused command blocked every other without a timeout

**Found by** the tester of the API, a model. With one `batch wait` stopped, `status` and `batch wait --timeout 5` still ran after 45 s.

**Cause.** The client held a blocking `flock` across the file's sync, and waited for it on the runtime's thread, where no timer fired.

**Fix.** The lock covers only the read and the write. The client polls for it asynchronously, and fails after its timeout with the file's name.

**Cost.** A pause within those few system calls still makes other processes' reads fail until it ends.

**Test.** `height_file::a_held_lock_fails_a_read_at_its_timeout_and_blocks_no_timer`.
