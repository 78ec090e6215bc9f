# A second flood was withheld as a duplicate

- **Found by:** The known-bugs tester, a model.
- **Symptom:** A night whose program held new gauge readings settled at 200 times the first night's payouts. Its export
  exited with 0 and paid nothing.
- **Cause:** The fingerprint omits the program and the payout.
- **Fix:** Only a job with an equal program and payout is a duplicate without a declaration. See
  [resubmitted-night-pays-twice](resubmitted-night-pays-twice.md).
- **Cost:** A retry with a rebuilt model needs `--retry-of`.
- **Test:** `a_submission_that_changes_a_paid_job_needs_its_event`.
