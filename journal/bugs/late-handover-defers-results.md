# A late handover kept results pending for a whole epoch

- **Found by:** The tester of validators, a model.
- **Symptom:** With one remaining validator down, results stayed `upload pending` until the switch, 90 blocks later at an epoch of 120. Nothing was lost.
- **Cause:** A handover could complete in an epoch's last blocks, after the state that the last header commits to. The switch then came an epoch later,
  and until then the complete handover kept everything pending that too few remaining validators held.
- **Fix:** No handover completes in the last eighth of the closing period, 32 blocks by default (R11). That is twice the execution lag at which a validator
  stops voting. A later one stays open, so results are stored and void its confirmations as usual.
- **Rejected:** Voiding a complete handover at a boundary without a switch. Consensus relies on an approved set never being deleted (V3).
- **Cost:** Confirmations in those blocks that would have reached the last header now delay the change by an epoch.
- **Second fix:** Consensus does not bound a header's lag, so the delay returned beyond those blocks. A validator that has executed the approval now abstains
  from a last header that misses it. That costs a view timeout for each lagging leader.
- **Limit** (`lagging-header-defers-results`): A voter may lag finality by 16 blocks, so it can miss the approval if the 16 blocks before the header are not final either.
  A validity rule would cover that but could halt the chain, because those blocks may become final only through that header.
  `a_last_header_that_misses_a_complete_handover_defers_no_result` is expected to fail.
- **To try:** Let a completion count only for the last header of its own epoch, and reopen the handover after that. Every state from the header's
  on then gives one answer. `find_approved_validators` needs the header's height, and each reader of `ValidatorChanges` must accept a deleted row.
- **Tests:** `a_confirmation_in_the_last_block_of_an_epoch_defers_no_result_in_the_next`, `no_handover_completes_in_the_last_32_blocks_of_a_long_epoch`,
  `a_last_header_that_misses_a_final_approval_does_not_delay_the_change`.
