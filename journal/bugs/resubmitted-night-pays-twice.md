# A retry with a harmless difference was paid twice

- **Found by:** The known-bugs tester, a model.
- **Symptom:** A night that was submitted again with CRLF in its data file, or `3.750` for `3.75`, was paid again in
  silence.
- **Cause:** The fingerprint of a paid job hashes its input and data file.
- **Fix:** Protocol version 5 also indexes a paid job by id and beneficiary, by its exact content with program and
  payout, and by its batch's event. A job that matches by id and beneficiary only is `ambiguous`: the submission and the
  export stop, and the ledger's check withholds it if two exports race. `--event` or `--retry-of` answers for the batch.
  The activation indexes earlier runs. A run that release 0.4.0 records keeps its rule, because that client would call a
  new night a duplicate.
- **Rejected:** A flag that means `new event` pays an unattended retry twice, so the event has a name. Comparing with
  earlier batches in the client costs a read per night of history, and loses races.
- **Cost:** Four rows per paid job instead of one, so a block checks 8,192 jobs instead of 24,576. A client
  reads three rows per payable job. An exchange that reuses job ids must pass `--event`. Nothing changes before the
  activation.
- **Test:** `a_changed_job_is_paid_again_only_under_a_new_event`,
  `an_export_stops_at_a_changed_job_until_its_event_is_declared`,
  `activation_of_version_5_indexes_exactly_what_earlier_versions_have_paid`.
