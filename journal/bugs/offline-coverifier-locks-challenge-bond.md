# Another owner's offline verifier locked the bond that a challenge needed

- **Found by** a model that tested watchers' registrations. Release 0.4.0 has it too.
- **Symptom:** A verifier with funds for 5 bonds confirmed 8 jobs whose second verifier was offline. Its challenge of another owner's job was
  refused 50 times, and a payout of 0.00 instead of 1361.41 became final, unverified.
- **Cause:** Confirmations locked the whole balance until the other verifier claimed (C6). The reserve of S8 keeps only funds that return.
- **Fix:** A verifier's challenge reclaims what it lacks from its confirmations of unchallenged jobs, against a lien. A job's first challenge
  locks its confirmations' bonds, so a verifier cannot move a bond that it is about to lose.
- **Rejected:** Keeping one bond free, because a later job's can be larger. Converting single confirmations, because a large challenge could
  need thousands. The ledger keeps two sums per account instead.
- **Cost:** A confirmation and its refund each update one more row. A first challenge or an extension is estimated at 7 µs more for each
  earlier confirmation, up to 8. A false confirmation whose bond a lost challenge has spent is a debt, which
  [an abandoned account never pays](unbonded-confirmation-is-free.md).
- **Remainder:** [other-claims-lock-challenge-bond](other-claims-lock-challenge-bond.md). It also caused
  [job-show-ignores-reclaimable-bonds](job-show-ignores-reclaimable-bonds.md).
- **Tests:** `confirmations_that_wait_for_another_verifier_prevent_no_challenge`, the others in `locked_bonds.rs`, and the invariant
  `assert_confirmation_bonds`.
