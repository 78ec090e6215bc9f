# A stale ticket holds both copies of a job

- **Found by:** The tester of liens and tickets, a model.
- **Symptom:** Under protocol version 3, the export of `retry` reads the open ticket of the unsettled `night`, and stalls. That run is recorded, empty, and both batches settle. If the next export of `night` precedes the holds of `retry`, each holds its jobs for the other. Neither pays them until a release, and every export succeeds.
- **Cause:** `find_paid_copies` reads the ticket and the payments from different states, so a job that became payable after the ticket ended counts as about to be paid.
- **Fix:** The export reads an earlier ticket again after the payments. If it has ended, the export reads the payments again and counts only exported jobs.
  That batch's next ticket is later than the export's own, so its run holds the copies instead.
- **Rejected:** Keeping the first payments. They can lack the run that ended the ticket, and both batches would pay its jobs.
- **Cost:** One more read of the tickets for each batch with a copy and an earlier open ticket.
- **Tests:** `an_export_holds_no_job_for_a_ticket_that_ends_between_its_reads`, `an_export_holds_a_job_whose_run_is_recorded_after_its_read_of_the_runs`.
