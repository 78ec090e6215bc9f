# Two slow jobs stopped every urgent replay

**Found by** the tester of known limits, a model.

**Symptom.** Another owner's short dispute waited for minutes.

**Cause.** One owner could take all slots of a class, and no replay was preempted.

**Fix.** Each class has an overflow slot for blocked owners, which they share by restarts with doubling time slices. Pausing was
rejected, because each paused process keeps its memory.

**Cost.** The worst case for jobs of 64 MiB rises from 8 to 10 GiB. A preempted replay loses its work.

**Test.** `one_owner_in_all_slots_delays_no_other_owner`, `a_replay_ends_although_many_owners_have_endless_ones`.
