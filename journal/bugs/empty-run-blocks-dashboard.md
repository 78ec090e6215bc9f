# The dashboard waited for the approval of a run without payments

**Found by** a model that tested the fixes of payments, before their release.

**Symptom.** After `settle` of a lower correction, the batch was blocked by 0.00 for its approvers.

**Cause.** The empty run that applies such a correction has the account's flag for approvals, and every such run was a blocker.

**Fix.** Only a run with payments is one.

**Test.** `a_run_without_payments_awaits_no_approval`.
