# A second declaration turned a duplicate into a payment

- **Found by:** The tester of the payment fixes, a model.
- **Symptom:** A retry of a paid batch was declared a retry of a third batch with a named event, and paid 7,000.00 again.
  `--event` for the retry of an unnamed batch had the same cause.
- **Cause:** A declaration replaced the batch's event, although the earlier one could still be true. Earlier fixes each covered one sequence.
- **Fix:** One rule in the ledger: only a new name for a named batch separates the batches of an event. Otherwise, an event changes
  only at the first original of an unnamed one, which all its batches follow. The error names the declaration to make instead.
- **Rejected:** Merging the two events. If the declaration corrects a mistyped `--retry-of`, that withholds a real event's jobs as duplicates.
- **Cost:** A correction took up to three declarations. It now takes [one that names the separated batches](advice-omits-other-attempts.md).
- **Test:** `no_sequence_of_true_declarations_and_runs_pays_a_job_twice`, over 1,500 random sequences.
