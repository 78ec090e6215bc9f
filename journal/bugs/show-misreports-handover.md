# `validator-set show` misreported what a handover awaited

- **Found by:** A model, as a lead.
- **Symptom:** It printed `unconfirmed: none` while missing watermarks blocked the change, and named unconfirmed validators after a waiver.
- **Cause:** It read only the confirmations, although a handover, even a waived one, also waits for saved challenges.
- **Fix:** It names the awaited lane, as `handover_awaited_lane` in JSON, and no validator once a quorum has waived the confirmations.
- **Cost:** One more range in its query.
- **Test:** `show_names_the_awaited_lane_and_no_validator_after_a_waiver`.
