# A table's partial return released the whole payment

**Found by** a model that tested the clients.

**Symptom.** A return of 20.00 in a column `amount` made 900.00 payable again.

**Cause.** The column was ignored, and an entry without an amount counts as exact.

**Fix.** `amount` and `currency` are read as in a statement. Refusing them would have advised deleting the evidence.

**Test.** `a_table_has_no_unread_column_that_could_change_its_answer`.
