# A table that 0.6.0 had imported became a second debit

**Found by** a model that tested the fixes of bank replies and of the dashboard, before their release.

**Symptom.** Importing it again after the upgrade made a right repayment recoverable.

**Cause.** Two fixes changed the reference from which a debit's id is derived: that of a table's row, and a placeholder.

**Fix.** If the log has the debit under its former id, the import uses that id. Such a debit still merges with an equal one of the same day.

**Test.** `a_debit_that_release_0_6_0_has_recorded_is_no_second_one`.
