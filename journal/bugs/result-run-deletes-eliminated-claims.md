# A late result run deleted a job's eliminated claims

**Found by** a model that tested disputes.

**Symptom.** A disputed job whose result was not stored for a day lost the record of who lied.

**Cause.** The result run restores the pruned state with an event count of 0, so the second pruning took the job for an undisputed one.

**Fix.** Under protocol 7 the pruning also reads the record's count of eliminated claims, which no pruning deletes. That protects states that version 6 has restored, too. Claims that are deleted already cannot be restored.

**Test.** `a_job_that_is_pruned_again_keeps_its_eliminated_claim_and_its_timeline`. Every ledger test asserts the same after each block.
