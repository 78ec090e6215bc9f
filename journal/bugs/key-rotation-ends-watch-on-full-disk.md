# On a full disk, a validator change ended every worker

**Found by** a model that tested the operator's tools.

**How it showed.** After a key rotation, `gerdt watch` exited with `No space left on device`, and 4 of 4 lies became final.

**Cause.** The fix of [retired-keys-forge-validator-changes](retired-keys-forge-validator-changes.md) made a failed append to `height.validators` fail the read.
Any I/O error of `height` also ended a worker.

**Fix.** After a failed append, every client warns, keeps the changes in memory and repeats the append with its next read. Workers also
continue after an I/O error of the open height file, and try it again a minute later. A foreign file or a diverging change is still an error.

**Cost.** A process that restarts before the append succeeds knows only the index of the latest set, as in 0.4.0.

**Test.** `watch_follows_a_validator_change_although_its_writes_fail`, `a_failed_append_of_changes_fails_no_read_and_is_repeated`.
