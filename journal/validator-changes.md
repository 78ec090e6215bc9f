# Changing the validator set

Consensus and clients could follow a change, but the ledger read its validators from the genesis. After a change it would
have credited `drained` bits to the wrong validator and accepted attestations from removed keys.

## What an approval names

| Option | Verdict |
|---|---|
| A difference (add X) | Two differences approved in one epoch compose into a set that nobody reviewed |
| One transaction with 2f+1 collected signatures | Needs a coordinator, and nobody can withdraw or see progress |
| The whole next set and the index of the set that it replaces | Chosen. The state keeps one digest per validator, and the index prevents replay |

Consensus asks which set was approved at a header's state height, and validators have executed different amounts beyond it.
A single "pending" row would give them different answers, so approved sets are append-only rows with their height.

Consensus ignores an invalid set. With one approved change per index, a bad proof of possession would thus have blocked all
further changes. The ledger validates the set, but only at the quorum, so that one validator cannot make it compute pairings.

## Tallies that span a change

The first design filtered attestations by membership when the next one arrived. That stalls when the set shrinks: the remaining
honest validators may all have attested already, below the old threshold and above the new one, and no further attestation
triggers the tally. The ledger holds only statement hashes, so it cannot certify at the switch. It drops such attestations, and
validators send theirs again for as long as the replay exists. Data file acknowledgements had the same fault.

The replay service derived its tasks only from changed rows, so it did not see that it had joined the committee of an unchanged
replay. It now rescans at a change. The real-process test fixes a committee that contains a dead validator, so that the
dispute can end only through this path. It hung on the first run: a backup that the change had promoted already had a task, which
kept waiting for the widening height. An earlier start now replaces a waiting task.

## Not solved

A fresh node or client knows only the genesis addresses. The commands refuse a set without one of them; configurable bootstrap
peers would lift that.

## Joining without a genesis validator

A node with an empty disk knows only the genesis keys, and peers authenticate each other by key, so one genesis
validator had to stay forever.

| Option | Verdict |
|---|---|
| Configure peer keys and addresses | Not built: every peer protocol would have to admit non-members |
| Fetch the certified changes over HTTP before consensus starts | Chosen: the client already does it, and the URLs need no trust |

A failure is only a warning, because after a power loss all validators start at once and none answers. With
`bootstrap_urls` removed from its test, the fourth newcomer had not joined when the run was stopped at 70 s.

`validator-set review` printed a rotation as two equal lines, since it omitted the consensus key. A proof of possession
is signed by the consensus key alone, so a proposer could have substituted its own unseen. The key is now printed.

## Rotating a key with f validators faulty

The [independent check](independent-check.md) (seed 202) halted at a rotation. With f faulty, the new set's first block needs
the new key, which the operator could install only after the boundary, with a restart.

| Option | Verdict |
|---|---|
| Both keys are valid for one epoch | Not built: it changes certificates and every verifier, and a leaked key stays valid longer |
| A second key in the configuration | Not built: the restart that loads it pauses a chain with f faulty, and a field that names a moved file would fail the next start |
| A `.next` file beside the key, read every second | Chosen: no restart and no new field, and one rename retires the old key |

The voting guard needed no change, because its permission and the vote journal are per epoch, as the key is. A key that arrives
during an epoch starts with a survey. With one of four validators down, 24 simulated seeds cut the power or erase the disk around
the boundary, and real processes rotate three times, the last with a restart of all validators on each side.
