# A table's rejection with the reason `Duplicate` released the payment

**Found by** a model that tested payments.

**Symptom.** Three rows `rejected,Duplicate` were imported with status 0, and paid again.

**Cause.** Only a reason's free text was searched for a duplicate, and a table has none. Its doubts were also dropped.

**Fix.** `add_reasons` searches every code and text of every format, for the duplicate codes and for the word in several languages.

**Test.** `a_duplicate_releases_nothing_in_any_field_of_any_format`.
