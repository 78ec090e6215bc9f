# Workers that share cores are suspended at the start of a night

**Found by** the reviewer of the code, a model, as a test that could not fail.

**Symptom.** The simulated night with eleven workers per core suspends honest workers 209 times. None is fined, and the night takes 1.02
times its floor. The assertion on suspensions exempted exactly that night.

**Cause.** Each worker declares a core and has an eleventh of one. Even with one lease each, the longest jobs take 12 to 15 s, and the devnet's
rules call them late after 11.5 s. A worker that waits for a core sends nothing, so the ledger cannot tell it from a dead one. The
suspension is how it asks: a live worker registers again, for 0.01.

| Attempt | Suspensions | Verdict |
|---|--:|---|
| No suspension for a worker that has answered recently | 110 | The others have been silent for a whole lease |
| Twice the fixed time for a worker without a prefetch window | 59 | Dead watchers and hoarders hold a job twice as long, which fails their tests |
| A suspension only at the expiry; lateness only lowers the rank | 0 | The expiry cannot tell a live worker from a dead one (S3, S9). Four scheduler tests fail, and five do not end |
| The production rules' 30 s until a lease is late | 0 | A parameter, `base_lease_blocks`. More workers per core would exceed it too |

These attempts do not show that no fix exists, and the production rules already suspend no worker in this night.

**Untried.**
- A heartbeat that keeps a worker unsuspended while its lease still becomes late and is duplicated (S4).
- Workers on one host that register only while they have a core. That needs no new transaction.
- Workers that declare a part of a core, which is a new transaction and a new rank.

**Change.** The exemption is gone, and that night's assertion is a test of its own. The simulated nights also set
`watch_cores` to their cores, which hid what the default costs. One now keeps it, and takes 37 times its floor.

**Fix.** A worker renews its registration, for free, just before a lease is late, and is then not suspended.

**Test.** `night_on_half_the_cores_suspends_no_honest_worker`.
