# A won dispute locked a verifier's bond until a long window closed

- **Found by:** The tester of rewards, a model.
- **Symptom:** A sole verifier with 4,000 refuted a lie within 3 s, on a job whose declared rate gave it a window of 27.8 h and a bond of 3,478.
  Its challenge of another owner's lie was refused, and 0.00 became final, unverified, instead of 100,000.00.
- **Cause:** A resolved dispute [unlocked the verifiers' bonds](other-claims-lock-challenge-bond.md) only while a verifier was missing.
  The job's owner also decides how long its window is.
- **Fix:** Every resolved dispute that leaves the job a loser's replay share unlocks those bonds. A job with verifiers keeps that share if its
  window's deadline is more than `base_window_blocks` away (S8).
- **Cost:** The loser of a game on such a job loses its whole bond. The share is burned if nothing is replayed. A bond stays locked during a
  dispute. After a loser got its share back, it stays locked for `base_window_blocks` and any paid extensions (C10).
- **Remainder:** The owner's rate also sets how long [a silent liar's dispute](silent-dispute-locks-challenge-bond.md) lasts, and a verifier's
  [first claim](first-claim-in-long-window-locks-bond.md) stays locked for the whole window. Both are open.
- **Tests:** `a_won_dispute_of_a_job_with_a_long_window_prevents_no_challenge` and
  `random_disputes_in_long_windows_keep_every_bond_posted_or_under_a_lien`.
