# One validator could invent an entry of a statement

**Found by** the testers of the API and of client histories, both models.

**Symptom.** A validator answered only the first range of the statement's query. The client read the rest from a later state, and booked the
difference as `unrecorded_in 5000000.05`.

**Cause.** The client assumed that its first ranges arrive in one page, but the validator chooses where a page ends.

**Fix.** `read_consistent_ranges` treats a reply that truncates the leading ranges as that validator's failure, so the usual failover asks the
next one. The statement, the rules, the validator set, a batch's pricing and a job's details use it.

The statement's range of batches ran to the end of the table, over all owners. Required in one reply, it would have let any account
break another's statement by creating 16,384 batches. It now covers the owner's open batches and the batches that do not exist yet.

**Cost.** One more request for a job's details. These reads fail while every validator truncates them, instead of mixing states.

**Test.** `proofs::a_truncated_reply_adds_no_entry_to_a_statement`.
