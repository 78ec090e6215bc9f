# A stale ticket holds both copies of a job

- **Found by:** The tester of liens and tickets, a model.
- **Symptom:** Under protocol version 3, the export of `retry` reads the open ticket of the unsettled `night`, and stalls. That run is recorded, empty, and both batches settle. If the next export of `night` precedes the holds of `retry`, each holds its jobs for the other. Neither pays them until a release, and every export succeeds.
- **Cause:** `find_paid_copies` reads the ticket and the payments from different states, so a job that became payable after the ticket ended counts as about to be paid.
- **Still open:** No fix was tried. One could repeat both reads if the ticket has changed after the second.
- **Test:** `an_export_holds_no_job_for_a_ticket_that_ends_between_its_reads` is expected to fail.
