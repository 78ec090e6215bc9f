# An export reported a file as existing after its directory had failed to sync

**Found by** a model that tested the core under disk faults.

**Symptom.** After EIO, the first export exited with 0 and said that the file had existed.

**Cause.** Every error was answered by comparing the file's content.

**Fix.** Only `AlreadyExists` is, and that case syncs the directory too.

**Test.** `an_export_fails_until_the_name_of_its_file_is_durable`.
