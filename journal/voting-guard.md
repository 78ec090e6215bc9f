# The voting guard

## Problem

Simplex journals each vote before sending it, so an ordinary restart is safe. A validator that returns
with an empty disk or a restored backup has forgotten votes, and signs conflicting ones.
`without_the_guard_a_lost_disk_votes_twice` reproduces it for both kinds of disk.

The requirements pull against each other:

- An old disk looks like an intact one, so the rule must apply to every start.
- The first start, and a restart of all validators, must still make progress, also with f down. Then
  every restarted validator is needed in the very view in which it may already have voted.

## Options

| Option | Why not |
|---|---|
| Stall `verify` until caught up | Stops notarize votes only. The engine still signs nullify and finalize votes |
| Sign once caught up | The lost votes are in the current view, which is where a caught-up node is |
| Learn the view from a quorum and sit out the next few | Safe, but those views never end if the network needs this validator |
| The same, with a timeout after which it votes anyway | A partition triggers the timeout, exactly when it is unsafe |
| Ask peers for the votes they received from this key | Misses a vote that reached only the f peers who do not reply |
| Store each vote on a quorum before sending it | A round trip before every vote |
| **Sit out with nullify votes only, and make those safe** | Chosen |

The rejected options were argued, not built.

## The rule

At start, ask all peers, with a nonce, for their highest certificate of the epoch. Let H be the highest
verified view among 2f + 1 replies, the validator's own included. Sign nothing up to H, only nullify in
H + 1 and H + 2, and anything from H + 3. In normal operation, send a finalize vote only after 2f peers
have sent a certificate for its view or a later one.

Any two sets of 2f of the 3f peers share f. If at most f validators are faulty, counting this one, one of
those f is correct. Correct validators sync a certificate before they forward it or vote after it.

1. *No earlier vote is above H + 2.* A vote in view v needs a certificate for v - 1, signed by at least 2f
   peers, each of which held a certificate for v - 2. A correct one replied, so H >= v - 2.
2. *No published finalize vote is above H.* 2f peers held a certificate for its view, and a correct one
   replied. If the vote left inside a finalization, that has 2f other signers who held the notarization.
3. A nullify vote conflicts only with a finalize vote, so by 2 it is safe above H. By 1 every vote is safe
   from H + 3.

A lying peer cannot raise H, because certificates are verified.

*Progress.* View H has a certificate, which the engine is given. H + 1 and H + 2 end by nullification, for
which every correct validator may sign, and their leaders decline at once. The cost is two views. A
validator replies to others from its journal before its own survey ends, so simultaneous restarts do not
wait for each other. If H's certificate is a notarization, leaving H needs its block; for that, validators
sync a block before they vote for it, where the library would store it concurrently.

*One more reply.* With 2f + 1 peers the overlap is f + 1, and the rule holds against f Byzantine peers besides
the lost disk. The survey waits one second for that reply. It cannot wait longer: f crashed peers and an
intact disk look the same as f slow peers and an old one.

*Epochs.* Votes of different epochs never conflict, so each epoch has its own survey. It is skipped when the
previous epoch's last block is from view H + 3 or later, because no earlier run can have seen that block.

## What each part contributes

Each part was removed in turn from the seeded tests of `gerdt-consensus`.

| Removed | Result |
|---|---|
| The signing rule | Conflicting votes, on empty and on old disks. This stays as a planted bug |
| Holding finalize votes | Both amnesia tests fail with a nullify and a finalize vote in one view |
| The restriction of H + 2 | No scenario fails. It rests on the argument, and a unit test pins the boundary |
| Syncing a block before the vote | No scenario fails: simulated syncs (1-7 ms) are shorter than most hops. It rests on the argument |

Holding finalize votes costs one network hop of finality and no block rate. With 100 simulated validators
and one-way latencies of 5-50 ms, eight blocks took 220-293 ms from proposal to first execution (mean 255) with
it, and 196-259 ms (mean 225) without. The interval was 405 ms in both.

## Wrong turns

- The first design stopped at "nullify only in the uncertain views". It fails when a finalize vote reached only
  peers that do not reply, which is why finalize votes are held.
- The permission cannot change while an engine runs. After `sign` refuses a nullify vote, the library treats the
  next attempt as a retry and sends it without journaling it. So the engine starts after the survey.
- Dropping forbidden votes at the socket is not enough: the engine aggregates its own votes into certificates.
- With the whole validator in the simulation, one that had just synced its state answered from height 47 while
  it had executed 131: the last certified state had survived the sync. That case is now a test.
