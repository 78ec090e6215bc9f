# A lost challenge moves half of a false confirmation's bond to the verifier's second account

Open. A fix was undone.

- **Found by:** The tester of liens and tickets, a model. Release 0.4.0 refuses the challenge.
- **Symptom:** A verifier posted 10,100 on a false confirmation, and then lost a challenge of its second account's job on purpose. That account
  earned 5,049.70 without a lien. The confirmation's elimination left a debt of 10,099.02, and the honest challenger earned 5,049.89 instead of
  10,099.40. No payout was wrong.
- **Cause:** A challenge of any owner's job [reclaims the bonds of confirmations](offline-coverifier-locks-challenge-bond.md), and `slash_bond`
  pays half of the reclaimed funds to that job's winners.
- **Failed attempts:**
  - Capping the winners' share at the verifier's unreclaimed funds still paid the second account the funds that it kept for fees.
  - 40db2862 burned that share as far as the loser's lien and debt exceeded its balance. A temporary deposit passed that check, and then
    [left as execution fees](execution-fee-bypasses-lien.md): both accounts together lost 619.61 instead of 1,124.84. An honest defender's
    reward could also drop to zero, against guarantee 9. The burning was undone.
- **Kept:** A dispute's refund returns to the confirmations, because a false first claim could spend it from the balance.
- **Rejected:** Burning the reclaimed amount whatever the balance, which leaves honest defenders unpaid too: the ledger cannot tell them
  from a second account. Holding the share until the lien ends, which needs a list of creditors.
- **Tests:** `a_lost_challenge_moves_no_reclaimed_bond_to_a_second_account` is expected to fail.
  `a_defender_earns_its_whole_share_of_a_reclaimed_bond` and `a_won_challenge_returns_its_reclaimed_bond_to_the_confirmations` pass.
