# A late challenge was reported as saved

**Found by** a model that checked client histories.

**How it showed.** A paused watcher challenged one or two blocks after a deadline, logged that a quorum had saved the challenge, and the
lie became final.

**Cause.** Validators admit a challenge until the window has closed, and a receipt holds watermarks only from its own height on. The
watcher did not compare that height with the deadline.

**Fix.** It logs "saved" only if the height is at most the job's latest deadline. Otherwise it warns that the challenge may be dropped.

**A related lead.** A verifier's late claim can close a window whose deadline has expired, ahead of a pending challenge. Such a challenge
has receipts above the deadline, so it is this case. One with receipts in time keeps the deadline from expiring at all:
`a_verifier_cannot_close_a_window_ahead_of_a_challenge_or_extension_in_time`.

**Cost.** None.

**Test.** `a_challenge_is_reported_as_saved_only_with_receipts_in_time`.
