# Concurrent exports replaced each other's file

- **Found by:** The payments tester, a model.
- **Symptom:** Two exports to a path that held a preview both exited with 0, and one run was in no file.
- **Cause:** The path was read, and later renamed over without a condition.
- **Fix:** An export that replaces a file locks the directory, and reads the path again under the lock.
- **Cost:** Where a directory cannot be locked, the export needs a new path.
- **Test:** `only_one_of_concurrent_exports_replaces_an_empty_file`.
