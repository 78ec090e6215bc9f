# A return that named only its file, and a reversed credit, left the payment paid

**Found by** a model that tested the clients.

**Symptom.** One import listed them, and no later command did.

**Cause.** The first was not recorded, and the second only as a debit.

**Fix.** Both are recorded as unclear credits: the first for each payment of the file with its amount.

**Test.** `a_credit_that_names_only_its_file_and_a_reversed_credit_are_conflicts`.
