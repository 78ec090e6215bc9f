# A quorum of withdrawals was adopted as a rule change

**Found by** a model that tested the operator's tools.

**How it showed.** Three of four validators each approved a proposal and withdrew. `rules show` listed them as approving, and then counted a change,
which made the proposal outdated.

**Cause.** `rules withdraw` approves the change that changes nothing, and the ledger tallied that like any other. Validator sets, rules and issuances
each had their own tally.

**Fix.** One function counts all approvals. Under protocol version 5 the empty change deletes the approval, so the command of release 0.4.0 works too.
Under version 4 `rules show` omits withdrawals, but a quorum of them still counts as a change.

**Cost.** A change of the state transition.

**Test.** `a_withdrawal_is_no_approval_from_version_5_on`.
