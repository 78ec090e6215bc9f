# One owner's slow replay blocks other owners' start states

- **Finder:** the tester of disputes, a model.
- **Symptom:** While a slow replay held a state of 24 MiB, validators recomputed another owner's segment: 17.6 s instead of 1.2 s.
- **Cause:** All owners share an inbox of 128 MiB. A state keeps its part while it waits and executes, and an upload needs its job's
  largest possible state to be free, 113 MiB by default.
- **Fix:** A state that the inbox cannot hold goes to an unnamed file in `data_dir`, one per owner and class. The segment takes 1.0 s.
  Charging the actual size would only have raised the blocking size.
- **Cost:** Up to half of the free disk space. Without that space the segment is recomputed.
- **Test:** `held_states_block_only_their_own_owner_and_class`.
- **Second fix (many-owners-block-start-states):** Each state had a file, so a limit of 64 bounded the descriptors, and 32 owners could hold
  them all with small states. The states are now regions of one sparse file, without such a limit. Releasing one punches a hole; a file system
  without holes keeps that space for later states. Test: `held_states_of_many_owners_do_not_block_another_owner`.
- **Third fix:** Large held states could still [use all of that space](full-disk-blocks-start-states.md).
