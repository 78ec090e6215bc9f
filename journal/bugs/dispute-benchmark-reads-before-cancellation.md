# `bench flood` failed on a busy machine with "only 69 of 1000000 jobs are submitted"

**Found by** a model that ran the process tests under load.

**Cause.** One client cancelled the batch of ordinary jobs, and another read it, from a validator that could still lack the cancellation.

**Fix.** One client does both.

**Test.** `silent_flood_of_64_sybils_is_replayed_without_waiting_for_g` showed it, but only under load.
