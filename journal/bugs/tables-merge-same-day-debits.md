# Two debits of one day in two tables counted as one

**Found by** a model that tested the core against a model of the guide.

**Symptom.** After the return of one copy, the payment was repeated.

**Cause.** All rows of all tables shared one reference, so that a growing table could repeat them.

**Fix.** A table's debit has no reference, as the guide says. A return whose debit is in two different tables now needs a declaration, unless [release 0.6.0 imported the first](reimported-table-becomes-second-debit.md).

**Test.** `two_debits_without_a_true_reference_are_not_one`.
