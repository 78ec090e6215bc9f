# A stolen admin key blocked its own revocation with the fee limit

**Found by** a model that tested payments.

**Symptom.** One admin gave each approver a second role and set `daily_fee_limit` to 0. Every vote was then refused.

**Cause.** The exemption belonged to keys without other roles, not to the votes.

**Fix.** Under protocol 7 a voter's `ApproveKeys`, `VoteOnRun` and `Barrier` are exempt. Its other actions still count.

**Cost.** A stolen approver key can burn fees without a limit, whatever its other roles. A pure approver always could. An admin can still empty the balance, and another account must then transfer the fee.

**Test.** `a_stolen_admin_key_cannot_keep_the_approvers_from_revoking_it`.
