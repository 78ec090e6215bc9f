# A lost challenge moves half of a false confirmation's bond to the verifier's second account

Open. No fix was tried.

- **Found by:** The tester of liens and tickets, a model. Release 0.4.0 refuses the challenge.
- **Symptom:** A verifier posted 10,100 on a false confirmation, and then lost a challenge of its second account's job on purpose. That account
  earned 5,049.70 without a lien. The confirmation's elimination left a debt of 10,099.02, and the honest challenger earned 5,049.89 instead of
  10,099.40. No payout was wrong.
- **Cause:** A challenge of any owner's job [reclaims the bonds of confirmations](offline-coverifier-locks-challenge-bond.md), and `slash_bond`
  pays half of the reclaimed funds to that job's winners.
- **Possible fix:** Burn the winners' share of the reclaimed part, or hold it until the lien ends.
- **Test:** `a_lost_challenge_moves_no_reclaimed_bond_to_a_second_account`, an expected failure.
