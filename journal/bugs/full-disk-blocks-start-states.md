# Start states that filled the disk quota blocked other owners'

**Found by** a model that had fixed [the shared inbox](held-start-state-blocks-other-owner.md).

**Symptom.** A further state was refused, and the validator recomputed its segment from the job's start.

**Cause.** The quota went to whoever came first, and counted even the states that it had refused.

**Fix.** Only admitted states count. If the quota is spent, a state evicts those of owners that hold more than its own then would.

**Cost.** An evicted state's segment is recomputed. A state above its owner's equal share of the quota can still be refused.

**Test.** `a_state_evicts_only_those_of_owners_that_hold_more_of_a_spent_quota`, `states_that_fill_the_disk_quota_do_not_block_another_owner`.
