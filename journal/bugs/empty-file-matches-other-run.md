# An empty payment file failed its audit

- **Found by:** A model that tested the clients.
- **Symptom:** `evidence verify --payments` named another run, which lacked approvals.
- **Cause:** An empty file names no run, and was matched to the first empty one.
- **Fix:** It is matched to a payable one first.
- **Test:** `an_empty_file_verifies_beside_an_empty_run_that_lacks_approvals`.
