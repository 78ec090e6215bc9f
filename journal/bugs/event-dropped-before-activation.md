# An event was paid on both sides of the activation

- **Found by:** The payments tester, a model.
- **Symptom:** Two batches with `--event flood` both paid their changed jobs, if the first was submitted under protocol version 4.
- **Cause:** That version has no action that records an event. `batch submit` logged a warning, dropped the option and exited with 0.
- **Fix:** The submission fails before it creates the batch, and says what to do.
- **Rejected:** Making the jobs of all earlier batches ambiguous would stop every exchange's first night after the activation.
- **Cost:** A script that runs across the activation must read `protocol_version` before it passes `--event`. An earlier
  batch still has no event until `payment declare`, so its retry needs that or `--retry-of`.
- **Test:** `a_submission_whose_event_cannot_be_recorded_creates_no_batch`.
