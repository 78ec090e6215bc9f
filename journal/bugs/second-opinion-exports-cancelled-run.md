# An export with a second opinion wrote the file of a cancelled run

- **Found by:** A model that tested payments.
- **Symptom:** A cancellation during the execution was missed.
- **Cause:** The history was read before the execution.
- **Fix:** After any execution the export waits for a current state, and reads the history again.
- **Cost:** One more barrier and read.
- **Test:** `a_run_that_is_cancelled_during_a_second_opinion_gets_no_file`.
