# A silent liar locks a verifier's bond for days

Open. No fix was tried.

- **Found by:** The tester of refunds, a model.
- **Symptom:** A sole verifier with 5,000 challenged a lie on a short job with `--rate 1 --allow-late-close` and a bond of 4,322.20. The liar
  never moved. The verifier's challenge of another owner's lie was refused, and 0.00 became final, unverified, instead of 100,000.00.
  This happened in 2 of 2 runs, with `verification_blocks` at 160. The payout was right when the liar played.
- **Cause:** `update_dispute_bonds` locks the bond while a rival stands, and nothing escalates before G. G includes two segments at the
  owner's declared rate: by the formula about 78 h here, which also exceeds the default `verification_blocks`. Since
  [the fix for long windows](long-window-locks-challenge-bond.md), silence costs the liar no more than playing.
- **Untried:** Limiting G to a fraction of `verification_blocks` under protocol version 5.
- **Tests:** `a_dispute_of_a_slow_job_with_a_silent_liar_prevents_no_challenge` is expected to fail.
  `a_won_game_of_a_slow_job_prevents_no_challenge` passes.
