# The check of funds omitted a declaration's fee

**Found by** the tester of event names and operator fixes, a model.

**Symptom.** With exactly the stated balance, `batch submit --event` escrowed the limits and then failed.

**Cause.** The estimate ignored the declaration.

**Fix.** It counts that transaction and its work.

**Cost.** None.

**Test.** `the_required_balance_covers_the_declaration_of_an_event`.
