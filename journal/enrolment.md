# Enrolment keys

## Problem

Only an admin could authorize a worker, so an autoscaled machine needed the key that can transfer the account's funds, or a person.

## Options

| How a new worker is authorized | What a thief gets | Verdict |
|---|---|---|
| A pool of keys that an admin authorizes ahead | One key per machine. But something must hand them out exactly once | Rejected: a service to run |
| All machines share one worker key | Leases and games are by key, so the machines would collide | Rejected |
| A role that may send `AuthorizeWorker` | Watchers of a verifier, which confirm lies; and the revocation of honest workers | Rejected |
| A role with its own action, whose workers are marked | Executors, until the role is revoked | Chosen |

| The bound on lost funds | Cost | Verdict |
|---|---|---|
| A number of workers | Nothing: one key can claim until the balance is gone | Rejected |
| A daily sum of bonds | An honest fleet posts each unit of its balance many times a night, so a limit that it can live with exceeds the balance | Rejected |
| A limit on bonded plus slashed funds | A second balance in the scheduler and in each claim | Rejected: it is a separate account by another name |
| The bond account, which exists for this | An account that owns or verifies batches cannot enrol | Chosen |

That last check runs at the enrolment, so an admin can later make the account a verifier. Safety therefore does not depend on it: an enrolled key is refused as a watcher and as a verifier's claimant.

## Wrong guesses

- Refusing the watcher's registration seemed enough. But any authorized key can claim for a verifier without registering, and that claim takes the verifier's only slot. With the rule
  removed, the model checker finds a wrong final trace (P5).
- Enrolling an authorized key seemed harmless. It would put an admin's watcher under the enrolment's limits, so it is refused as a duplicate.

## Checks

A seeded thief holds two enrolment keys and four workers for 300 actions in each of 40 seeds, while the admin rotates the role and authorizes and revokes workers and a submitter. It finds each of three planted faults.
