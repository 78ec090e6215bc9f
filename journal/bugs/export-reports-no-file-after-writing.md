# `payment export` exited with 1 after it had written its file

- **Found by:** A model that tested the clients.
- **Symptom:** Stdout was on a full disk.
- **Cause:** The error of printing was an ordinary one.
- **Fix:** It exits with 6, like `settle`.
- **Test:** `a_night_that_is_killed_at_each_stage_pays_each_job_once`.
