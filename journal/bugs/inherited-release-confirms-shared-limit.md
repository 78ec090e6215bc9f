# The end of an inherited hold confirmed a shared limit

- **Found by:** A model that tested the clients.
- **Symptom:** A job was cut from 500.00 to nothing, without a question.
- **Cause:** Only the job's own hold made a release no answer.
- **Fix:** Any hold of its key does.
- **Test:** `a_release_that_ends_an_inherited_hold_confirms_no_shared_limit`, and the payment model.
