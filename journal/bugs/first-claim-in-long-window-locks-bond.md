# A sole verifier's first claim locks its bond until a long window closes

Open. No fix was tried.

- **Found by:** The tester of refunds, a model.
- **Symptom:** No executor served a job with `--rate 1000 --allow-late-close`, a window of 27.8 h and a bond of 3,478. Its sole verifier, with
  4,000, claimed first. Its challenge of another owner's lie was refused, and 0.00 became final, unverified, instead of 100,000.00.
  This happened in 2 of 2 runs, with `verification_blocks` at 160. The payout was right when an executor claimed first.
- **Cause:** That of [other-claims-lock-challenge-bond](other-claims-lock-challenge-bond.md): `is_reclaimable` excludes a job's first claim.
  A long window suffices, without a second verifier, a dispute or a dishonest party on that job.
- **Untried:** Delaying a verifier's first claim until the window is about to close.
- **Tests:** `a_first_claim_of_a_slow_job_prevents_no_challenge` is expected to fail. `a_confirmation_of_a_slow_job_prevents_no_challenge` passes.
