# `gerdt watch --beneficiary` skipped a reference that only looked the same

**Found by** a model that acted as a user.

**Symptom.** A watcher of `0012345` skipped the job of `12345`, whose lie became final and was paid to that reference. The command exited with 0.

**Cause.** The selection compared raw strings. Statements and bank details compare by `normalize_id`.

**Fix.** The selection does too.

**Test.** `a_beneficiary_is_selected_in_every_spelling_that_looks_the_same`.
