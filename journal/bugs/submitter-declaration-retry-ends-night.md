# With a submitter's key, a repeated declaration ended the night

**Found by** a model that tested payments, and one that checked a history (as concurrent-submission-needs-reviewer).

**Symptom.** After an outage, or beside an equal command, `settle` failed because its key lacked the role `reviewer`.

**Cause.** A second copy of a declaration overrides the first, which needs that role. The ledger checks roles before the sequence number, and the client read the log again only after a wrong sequence.

**Fix.** After a missing role the client reads the current log. If that has changed, it derives its change again, as after any lost race. This costs one transaction's fee.

**Test.** `a_submitters_key_repeats_a_declaration_that_another_copy_has_saved`.
