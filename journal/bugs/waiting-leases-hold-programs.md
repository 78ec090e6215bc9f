# Waiting leases and games kept their inputs in memory

**Found by** a model that had fixed [the program cache](ninth-program-multiplies-worker-memory.md), as the rest of that bug.

**Symptom.** A worker's memory grew by up to 300 MiB for each owner with a lease, and by a data file more for each with a dispute.

**Cause.** Every task loaded its inputs at its start, and kept them while it waited for a core or an opponent. The idle machines of the snapshot cache kept their programs uncounted.

**Fix.** Small inputs share one budget, and others need a permit ([design](../lease-permits.md)). An idle machine counts its program.

**Cost.** Large inputs of many owners are loaded repeatedly.

**Tests.** `waiting_leases_do_not_keep_their_large_programs_in_memory`, `small_programs_stay_loaded_for_the_leases_that_wait_for_a_permit`, `stalled_games_keep_only_the_inputs_that_fit_the_budget`, `an_idle_machine_counts_its_program_against_the_snapshot_cache`.
