# Workers that share cores are suspended at the start of a night (open)

**Found by** the reviewer of the code, a model, as a test that could not fail.

**Symptom.** The simulated night with eleven workers per core suspends honest workers 209 times. None is fined, and the night takes 1.02
times its floor. The assertion on suspensions exempted exactly that night.

**Cause.** Each worker declares a core, so the first leases are late before any prefetch window has shrunk.

**Change.** No fix was attempted. The exemption is gone, and that night's assertion is a test of its own. The simulated nights also set
`watch_cores` to their cores, which hid what the default costs. One now keeps it, and takes 37 times its floor.

**Tests.** `night_on_half_the_cores_suspends_no_honest_worker` (expected to fail) and
`real_length_night_under_the_default_watch_cores_takes_over_30_times_its_floor` in the ledger's `virtual_night`.
