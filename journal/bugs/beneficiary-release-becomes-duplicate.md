# A declaration turned the release of a changed beneficiary into that of a duplicate

- **Found by:** A model that tested the new payment code.
- **Symptom:** A retry was released under the wrong original, and then declared a retry of the right one. It paid 100.00 again, with status 0.
- **Cause:** The meaning of a release came from the payments of today's event at the time of the release.
- **Fix:** A release covers only the copies that its event had then, and answers no question about other events after a move. A payment that was flagged as additional keeps its meaning.
- **Test:** `a_release_answers_nothing_about_the_event_that_its_batch_joins_later`.
