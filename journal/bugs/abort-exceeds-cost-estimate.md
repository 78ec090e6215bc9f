# An abort of jobs from before protocol version 5 exceeds its estimated time

Open. No fix was tried.

- **Found by:** The model that fixed [event-declarations-stall-chain](event-declarations-stall-chain.md).
- **Symptom:** An abort of such jobs with large inputs takes up to about twice its estimate, by which leaders fill blocks. One queued job with
  64 KiB is metered at 156 µs and estimated at 100 µs. It was not measured on a network.
- **Cause:** Only jobs that were added under version 5 have a row in `JobHeaders`. For the others, an abort reads the whole input to get the
  limit, and the estimate is 80 µs per job of any size.
- **Test:** `an_abort_is_charged_for_a_queued_job_of_version_4`, an expected failure.
