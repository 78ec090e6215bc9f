# A repeated release confirmed a shared limit

- **Found by:** A model that tested the limits, as a lead.
- **Symptom:** After a hold, a second `payment release BATCH JOB` let another insurer's payments cut the job, with status 0 and no question. So did a first release of a job that nothing held.
- **Cause:** The answer was any release without another effect, which is also what the repeat of a command is.
- **Fix:** Only `payment release --all-shared` answers, for the jobs that have the question. Release 0.6.0 must decode the log, so its entry is a release with an empty range as a marker. It replaces no earlier decision.
- **Rejected:** Not recording a release without an effect. The repeat and the answer would still be the same command.
- **Test:** `no_repeated_release_confirms_a_shared_limit`.
