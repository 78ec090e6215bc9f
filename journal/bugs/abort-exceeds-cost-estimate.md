# An abort of jobs from before protocol version 5 exceeded its estimated time

- **Found by:** The model that fixed [event-declarations-stall-chain](event-declarations-stall-chain.md).
- **Symptom:** An abort of such jobs with large inputs took up to about twice its estimate, by which leaders fill blocks. One queued job with
  64 KiB was metered at 156 µs and estimated at 100 µs. It was not measured on a network.
- **Cause:** Only jobs that were added under version 5 have a row in `JobHeaders`. For the others, an abort reads the whole input to get the
  limit, and the estimate was 80 µs per job of any size.
- **Fix:** A leader adds 135 µs per job if the batch was created before version 5. No state or fee changes.
- **Rejected:** Reading each input's length, which would make the estimate as slow as the abort.
- **Cost:** A block holds fewer aborts of such batches, even if their inputs are small. Voters still use the
  [estimate without state](../transaction-costs.md), so a faulty leader's block of these aborts can take about twice their limit.
- **Test:** `an_abort_is_charged_for_a_queued_job_of_version_4`, and the same for version 3.
