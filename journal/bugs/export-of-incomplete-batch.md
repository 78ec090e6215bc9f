# A run of a partial batch had no file

- **Found by:** The payments tester, a model.
- **Symptom:** A CSV export recorded a run and then failed at every repeat, and the run withheld its jobs' copies. The
  history tester, also a model, found it too.
- **Cause:** CSV without bank details skipped the preview, and the payments of a partial batch could not be read.
- **Fix:** Every new run has a preview, which refuses a partial batch. If such a batch has a run, its saved jobs are
  read with their indexes, so the payment ids stay the same after a cancellation.
- **Cost:** A plain CSV export also looks up its jobs among the paid ones.
- **Test:** `a_partial_batch_takes_no_new_run_and_its_recorded_run_has_a_file`.
