# A lost challenge moved half of a false confirmation's bond to the verifier's second account

- **Found by:** The tester of liens and tickets, a model. Release 0.4.0 refuses the challenge.
- **Symptom:** A verifier posted 10,100 on a false confirmation, and then lost a challenge of its second account's job on purpose. That account
  earned 5,049.70 without a lien. The confirmation's elimination left a debt of 10,099.02, and the honest challenger earned 5,049.89 instead of
  10,099.40. No payout was wrong.
- **Cause:** A challenge of any owner's job [reclaims the bonds of confirmations](offline-coverifier-locks-challenge-bond.md), and `slash_bond`
  pays half of the reclaimed funds to that job's winners.
- **Fix:** When a verifier loses a claim that it made in a dispute, the winners' share is burned as far as its lien and debt exceed its
  balance. A dispute's refund returns to the confirmations, because a false first claim could spend it from the balance.
- **Failed attempt:** Capping the share at the verifier's unreclaimed funds still paid the second account the funds that it kept for fees.
- **Rejected:** Holding the share until the lien ends, which needs a list of creditors. Applying the rule to every claim, because any liar
  could then deny its challenger's reward with a free lien.
- **Cost:** An honest defender earns less, or nothing, from such a verifier. A verifier can still destroy a confirmation's bond, without any
  gain. That confirmation is then [unbonded](unbonded-confirmation-is-free.md), so its challenger earns only from the first claim's bond.
- **Tests:** `a_lost_challenge_moves_no_reclaimed_bond_to_a_second_account`, `the_defenders_reward_is_lower_by_the_reclaimed_amount` and
  `a_won_challenge_returns_its_reclaimed_bond_to_the_confirmations`.
