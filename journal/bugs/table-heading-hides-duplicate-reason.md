# A table's column `Reason code` was ignored

**Found by** a model that tested the clients.

**Symptom.** Rows `rejected,AM05` under that heading were paid again.

**Cause.** Every unknown column of a table of replies was ignored.

**Fix.** That heading is read, and a column that is neither read nor one of the payment file's is refused. Tables with other columns must drop them.

**Test.** `a_table_has_no_unread_column_that_could_change_its_answer`.
