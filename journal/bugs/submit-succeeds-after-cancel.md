# A cancelled batch was reported as saved

- **Found by:** The payments tester, a model.
- **Symptom:** A repeated `batch submit` printed 30,000 saved jobs, of which 18,540 were placeholders. The history
  tester, also a model, found it too.
- **Cause:** When placeholders complete a batch, its specification stays that of the file, and the submission compared
  only that. A resumed one took placeholders for its own jobs.
- **Fix:** `SubmissionState::classify_batch` derives complete, partial, cancelled or aborted from the rows. A submission
  refuses the last two before it adds jobs, and again afterwards if a job has ended or a chunk was refused. It
  recognizes its saved jobs by name.
- **Cost:** A repeated submission downloads the batch, and so does a first one if jobs settle before it ends.
- **Test:** `a_cancelled_batch_cannot_be_submitted_again`, `a_submission_does_not_complete_an_interrupted_cancellation`.
