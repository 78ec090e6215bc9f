# A refused hold reported nothing until the payment index was complete

**Found by** a model that tested migrations.

**Symptom.** The error came when a waiting export had paid the other job of the hold. No release has it.

**Cause.** To name the exported job, the client read all payments, which [waited for the index](indexing-shows-duplicates-payable.md).

**Fix.** That read does not wait. Commands that do wait log the reason after 5 s.

**Cost.** None.

**Test.** `a_refused_hold_names_its_exported_job_while_earlier_runs_are_indexed`.
