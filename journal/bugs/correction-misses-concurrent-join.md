# A correction ignored a batch that joined its former event meanwhile

- **Found by:** A review, by a model.
- **Symptom:** A batch left an event without `--distinct-from` for one that had just joined it, whose payments could then be missing from that event.
- **Cause:** The ledger trusted the client's `remaining_batches`, however old.
- **Fix:** It records each event's latest join, and refuses a correction that has not observed it.
- **Cost:** One row per event. The refused command must be repeated.
- **Test:** `a_correction_is_refused_if_a_batch_has_joined_its_former_event_meanwhile`.
