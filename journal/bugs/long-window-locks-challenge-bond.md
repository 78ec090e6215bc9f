# A won dispute locks a verifier's bond until a long window closes

Open.

- **Found by:** The tester of rewards, a model.
- **Symptom:** A sole verifier with 4,000 refuted a lie within 3 s, on a job whose declared rate gave it a window of 27.8 h and a bond of 3,478.
  Its challenge of another owner's lie was refused, and 0.00 became final, unverified, instead of 100,000.00.
- **Cause:** A resolved dispute [unlocked the verifiers' bonds](other-claims-lock-challenge-bond.md) only while a verifier was missing.
  The job's owner also decides how long its window is.
- **Test:** `a_won_dispute_of_a_job_with_a_long_window_prevents_no_challenge`, an expected failure.
