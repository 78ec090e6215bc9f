# Disk syncs per block

## Problem

An empty block cost about 20 disk syncs, against a target of 4. `strace` on one of four validators for 39 blocks showed 18 calls of `fsync` or
`fdatasync` per block, and four writes with `RWF_DSYNC`.

| File | Calls | Synced writes | Cause |
|---|--:|--:|---|
| Votes | 1 | 3 | Each vote and certificate is durable before it is sent |
| Their file | 4 | | The library creates one per view, which syncs two directories and the header, and deletes an old one |
| The proposal, its notarization, its finalization | 6 | | Three caches, each with a file of keys and one of values |
| The final block and its certificate | 4 | | Two more such archives |
| Those archives' recovery hints | 2 | | A sync that finds nothing to write stores how much a restart need not validate |
| The acknowledged height | | 1 | |
| The state | 1 | | |

## Options

| Option | Saves | Decision |
|---|--:|---|
| Ignore the library's sync of the certificates, which our adapter has already synced | 1 | Kept: 17 calls remain. The hint is still written for each full section |
| Acknowledge every fourth block | 0.75 | Rejected: delivery takes a gap of acknowledgements for a crash or a state sync |
| Leave the caches unsynced | 6 | Rejected: the [voting guard](voting-guard.md) needs the proposal on disk before the vote, and the library documents that recovery relies on the finalization |
| Leave the votes' directory unsynced | 2 | Rejected: a power loss could take the file, and with it a sent vote |
| One write-ahead log below all of the library's files | About 16 | Not built: it is a new stored format with its own recovery, below the code that prevents double votes |

The library has no setting for any of these. Even one log would need five or six syncs, because the proposal, the four entries of the votes and the state each
wait for a message or an execution that follows the previous one.
