# A verifier's first claims and challenges lock the bond that another challenge needs

- **Found by** the model that fixed [offline-coverifier-locks-challenge-bond](offline-coverifier-locks-challenge-bond.md), from its tester's lead. Open.
- **Symptom:** In the ledger's tests, a verifier's funds are in its first claim or challenge of a job whose second verifier is offline.
  It cannot challenge another owner's lie.
- **Cause:** Such a bond returns only when its job is final (C6). By the code, so does that of a challenged confirmation, of a confirmation
  from before protocol version 5, and of a claim by the account's executor.
- **Rejected:** Reclaiming these too. One bond could then back any number of false traces, and nothing would pay for their replays (B2).
- **Untried:** Making a challenge's bond reclaimable once no other trace stands. That would not cover first claims.
- **Tests,** expected to fail: `a_first_claim_that_waits_for_another_verifier_prevents_no_challenge` and
  `a_challenge_that_waits_for_another_verifier_prevents_no_other`.
