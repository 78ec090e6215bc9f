# A verifier's first claims lock the bond that a challenge needs

Open for first claims. Fixed for won challenges, and for confirmations that have survived a dispute.

- **Found by** the model that fixed [offline-coverifier-locks-challenge-bond](offline-coverifier-locks-challenge-bond.md), from its tester's lead.
- **Symptom:** In the ledger's tests, a verifier's funds are in its first claim or challenge of a job whose second verifier is offline.
  It cannot challenge another lie. With funds for one bond, it stopped only one lie of a batch.
- **Cause:** Such a bond returns only when its job is final (C6). By the code, so does that of a confirmation from before protocol version 5,
  and of a claim by the account's executor.
- **Fix for challenges:** Once a dispute has left one trace and the job waits for a verifier, its verifiers' bonds are reclaimable until
  the next challenge (S8). Each trace without a posted bond has therefore cost a loser's bond, whose replay share stays with the job.
- **Cost:** A loser gets no replay share back while one verifier's claim stands and another's is missing. Each job's state grows by a byte.
  The bond stays locked during the dispute. The fix missed [long windows](long-window-locks-challenge-bond.md) and
  [disputes before any verifier's claim](earlier-dispute-locks-confirmation.md), which are fixed too.
- **Rejected for first claims:** Reclaiming them. One bond could then back any number of false traces, and nothing would pay for their
  replays (B2). A challenge against a lien on the account's other bonds would leave its replay unpaid too.
- **Tests:** `a_challenge_that_waits_for_another_verifier_prevents_no_other`, `one_bond_stops_every_lie_of_a_batch_whose_second_verifier_is_offline`,
  `a_won_game_unlocks_the_bonds_of_all_verifiers_until_the_next_challenge` and `random_disputes_keep_every_bond_posted_or_under_a_lien`.
  `a_first_claim_that_waits_for_another_verifier_prevents_no_challenge` is expected to fail.
