# An export hung if its directory was locked

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** Under `flock DIRECTORY`, an export that replaced a preview recorded its run and never exited.
- **Cause:** The fix of [concurrent-exports-overwrite](concurrent-exports-overwrite.md) locked the directory, without a
  timeout.
- **Fix:** The export locks its own temporary file, `.gerdt-HASH.lock`, with a timeout of 60 s.
- **Cost:** A killed export can leave that empty file, which the next replacement of the path deletes.
- **Test:** `a_lock_on_the_directory_or_the_file_does_not_block_an_export`.
