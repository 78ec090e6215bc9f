# Duplicates were `payable` until an activation had indexed the earlier runs

**Found by** a model that tested upgrades and recovery.

**Symptom.** Right after the activation, `payment list`, the preview and new evidence called a paid job's copy `payable`. The run itself paid it once.

**Cause.** The client took an absent row of `PaidJobs` for "not paid", but the ledger writes those rows over later blocks. Declarations read the same rows.

**Fix.** Those lookups wait while the owner has a row of `RunChecks` that indexes published runs. A bundle with a lookup proves that there was none, or [leaves the state open](index-wait-fails-without-quorum.md).
A submission does not wait: it may accept ambiguous jobs, which the export then refuses until their event is declared.

**Cost.** During the indexing, commands and the dashboard wait if their batch has an unexported payout.

**Test.** `a_duplicate_is_not_payable_while_earlier_runs_are_indexed`.
