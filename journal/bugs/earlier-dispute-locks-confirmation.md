# A confirmation after another account's dispute was never reclaimable

- **Found by:** The tester of rewards, a model.
- **Symptom:** `gerdt watch` refuted a lie before any verifier had claimed. A verifier with 1,900 then confirmed the right trace with 1,100, while
  the second verifier was offline. Its challenge of another owner's lie was refused, and 0.00 became final, unverified, instead of 1,041.82.
- **Cause:** The loser got its replay share back, because no verifier's claim stood. Without that share, the job's bonds
  [stay locked](other-claims-lock-challenge-bond.md).
- **Fix:** A job keeps that share while one of several verifiers has no claim, even if none has claimed (S8).
- **Cost:** The loser of a game on such a job loses its whole bond.
- **Test:** `a_confirmation_after_a_dispute_prevents_no_challenge`.
