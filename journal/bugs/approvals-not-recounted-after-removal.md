# A rule change with a quorum did not apply after a removal

**Found by** a model that tested the operator's tools.

**How it showed.** Three of five validators approved a change, and a fourth was removed. `rules show` printed `3 of 3`, nothing changed, and a
repeated approval was refused as already applied.

**Cause.** The ledger counted only when a new approval arrived, and stored only digests. Issuances had the same fault, and a removed validator's
approvals counted again if it returned.

**Fix.** Under protocol version 5 the ledger stores what each validator approves. A change of the set deletes former validators' approvals and adopts
what has a quorum. A repeated approval is admitted and counts again, which covers approvals from version 4.

**Cost.** Two tables, with one row per approving validator. A repeated approval pays a fee.

**Test.** `a_lower_quorum_adopts_standing_approvals_once_from_version_5_on` and `a_validator_that_returns_has_no_standing_approvals`.
