# A process could skip the events of a rebuilt log

- **Found by:** `processes_share_cursors_and_one_of_a_lost_log_skips_nothing`, with its directory on ext4. CI uses tmpfs, where it passed.
- **Symptom:** After the log was deleted and another process had rebuilt it, a running one kept its old lines and cursors. It returned one of three events.
- **Cause:** A process recognized a new log by its inode number, which ext4 reuses at once.
- **Fix:** It keeps the file open, so the number stays taken.
- **Cost:** One file descriptor.
- **Test:** That test, on a file system that reuses inode numbers.
