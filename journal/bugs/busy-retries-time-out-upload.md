# `Busy` replies used up the timeouts of a start state's upload

- **Finder:** A model, as a lead. Only a unit test in virtual time has shown it.
- **Symptom:** On a slow link, a supplier abandoned an upload that was within the validator's limits. That was its only attempt at that validator.
- **Cause:** The timeouts of the chunk and of the upload started before the first `Busy` reply. The validator's starts at the first accepted chunk.
- **Fix:** Each post has its own 10 s, retries start only within 10 s, and the upload's timeout starts like the validator's.
- **Cost:** A hostile recipient can hold a supplier up to 20 s longer.
- **Test:** `busy_replies_do_not_shorten_the_timeouts_of_an_upload`.
