# Another run ended a stalled export's ticket

- **Found by:** The tester of export tickets and late closes, a model.
- **Symptom:** At protocol version 3, an export stalled, and a second run of its batch finished. The stalled run and a retry batch then paid the same jobs.
- **Cause:** A ticket's id had only the batch and its cutoff, so both exports shared it.
- **Fix:** Each run id has its own ticket, open until that run exists. A batch can now have tickets before and after that of another, so both could hold a job.
  A ticket therefore inherits the height of an open one of its batch. A first attempt refused the export instead, which concurrent repetitions could trigger.
- **Cost:** An export of a batch with copies reads the owner's sent transfers. The ticket of an abandoned run id stays open.
- **Tests:** `a_run_of_version_3_does_not_end_the_ticket_of_another_run`, `the_batch_with_the_first_open_ticket_holds_no_job_for_a_later_ticket`.
