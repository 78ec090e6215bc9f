# One owner's slow replay blocks other owners' start states

- **Finder:** the tester of disputes, a model.
- **Symptom:** While a slow replay held a state of 24 MiB, validators recomputed another owner's segment: 17.6 s instead of 1.2 s.
- **Cause:** All owners share an inbox of 128 MiB. A state keeps its part while it waits and executes, and an upload needs its job's
  largest possible state to be free, 113 MiB by default.
- **Fix:** Open, and not attempted. Charging the actual size would only raise the blocking size. A budget per owner and class needs
  the states in files.
- **Test:** `held_state_does_not_block_a_small_state_of_another_job`, expected to fail.
