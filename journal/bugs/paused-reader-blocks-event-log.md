# One paused process blocked all events

**Found by** a model that tested the clients.

**Symptom.** Other processes waited for the log's lock without a limit or a message.

**Cause.** Each poll took the exclusive lock, about eight times a second, and without a timeout.

**Fix.** The lock is taken only to write, or to read a changed file. A wait ends after 10 s with an error that names the file.

**Test.** `a_held_lock_stops_no_read_of_an_unchanged_log_and_is_named_by_a_write`.
