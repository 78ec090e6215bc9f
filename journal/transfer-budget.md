# One transfer budget for each direction

**Problem.** Each transfer had its own timeouts and hedges. It blamed slowness on a validator and added a request, so a slow link collapsed:
for [a watcher](bugs/slowed-link-starves-watcher.md), [the archive](bugs/slow-link-never-reads-archive.md), [an upload](bugs/slow-uplink-fails-large-dataset.md)
and [a follower](bugs/slow-link-never-syncs-follower.md). [The reference](../docs/reference/client.md#transfer-budgets) has today's rules.

## Options that were rejected on paper

- **Two seconds of goodput, in requested bytes.** A result's 34 shards on distant connections of 300 kB/s each would exceed it, although the link is idle. Each cancellation
  then lowers the goodput, down to two requests. So a request counts for at most 384 KiB: while each gets 64 KiB/s, a poll gets that too.
- **Pausing requests.** Socket buffers hold a whole shard, so only a cancellation frees the link.
- **Any silent request leaves the budget.** Behind a long queue on the link every new request is silent. Only a later request, or an idle link, is evidence.
- **Deleting the limit of eight timeout periods.** A Byzantine source could then hold a follower for 8 MiB at 4 KiB/s. It stayed, [wrongly](#the-largest-transfers).

## Measurements

In virtual time, with a round trip of 40 ms and equal shares of the link (`transfer_budget/tests.rs`). A slow validator sends 5 kB/s on each connection.

| Case, with 100 validators of which 33 are slow | Rule | Result |
|---|---|---|
| 64 packs on a fast link | A request lags only in the sample in which another overtakes it | 28 s: the fast requests had ended, so the rest looked like a full link |
| | It lags for 3 s | 4.1 s, and 1.1 s without slow validators |
| 24 archive pages at 400 kB/s, which need 63 s | Probes up to 16 s apart | 211 s for one order of the validators |
| | Up to 4 s apart | 67 s, with 2% more bytes. Seven seeds stay under twice the least time |
| 12 packs uploaded at 300 kbit/s: the first and the last quorum | Oldest shards first | 627 s and 2,195 s. The command fails after 240 s without one |
| | Lagging holders last | 612 s and 2,144 s: most had no upload that showed it |
| | Shards whose packs have a quorum last | 138 s and 1,638 s |
| | An overtaken upload lags after 3 s, not 6 s | 138 s and 1,651 s; with four validators the first took 100 s instead of 126 s |
| | The fastest holders first, and ranks renewed every 3 s | 138 s and 1,426 s |

With 4 and 100 validators at 400 kB/s and 50 kB/s, downloads move under 1.1 times their payload, and a poll of 8 KiB takes about 1 s at most.

## The largest transfers

Those tests moved items of 1 MiB, one upload at a time, and ran no follower. `operation_tests.rs` and the follower's `state_sync/tests.rs` run each operation at its largest size and its caller's
concurrency, at 300 kbit/s. Each has 12 cases: 4 or 100 validators, a third of them fast, slow or frozen, and a link that was slow or fast before. A case fails at twice the bytes of a fast link, or at their time.

| Operation | Failed cases before | Cause | Bytes now |
|---|--:|---|--:|
| Upload of a result of 32 MiB | 12 | The limit of eight periods, and one more probe every 16 s while an upload took 26 s of the link | 0.67 to 1.07 |
| Archive read, 8 x 2 MiB | 9 | The limit of eight periods, with three requests on the link | 1.06 to 1.10 |
| State sync of 7 MB (2 Mbit/s with 100 validators) | 7 | The peer protocol asked one more validator for each part every second, and all for their offers twice a second | 1.09 to 1.27 |
| Dataset upload, 12 packs | 3 | Over 240 s without a whole quorum counted as a stall, although holders kept taking shards | 0.68 to 1.01 |
| Downloads of a dataset, the largest result and a repair's batches | Not measured: the fixture was wrong in that run | | 1.00 to 1.13 |

- **A download** runs while it has 4 KiB/s. A slow validator is overtaken by a hedge anyway, unless no other has the bytes. So the limit of eight periods starts only once at most f validators are left.
  The follower's blocks, which have one source at a time, keep their 40 s.
- **An upload** fails by comparison with another upload's rate. The former test, whether the budget had shrunk, was false for a single large request. A disperser first gets an offer, because a frozen one would look like a slow link.
- **Each part of the state** is one ordinary download. A request for a part that does not exist makes the other validators keep that state. On real processes the sync took 36 s and 8.4 MB, instead of 63 s and 15.3 MB.
- The repair's own window, which adapted to its batches' times, is deleted.

**Wrong guess.** A hedge went to a random validator. With 33 slow ones of 100, one of 14 parts met four in a row, and the sync took 6.6 s on a fast link. A hedge now prefers one that has been fast: 1.6 s.
Without faults it takes 0.22 s, against 0.32 s before.

**Cost.** An upload that nothing overtakes waits for a frozen holder for its size at 16 KiB/s, which is 17 minutes for the largest shard. Start states and the paged reads of a watcher are still outside the budget.

## Fast links, on real processes

Release 0.6.0 against 470154bc, in three alternating runs on a busy machine. The client and the workers shared 1 Gbit/s with a round trip of 100 ms to the validators. Times are in seconds.

| Operation | Validators | 0.6.0 | With the budget |
|---|--:|--:|--:|
| `dataset upload` of 256 MiB | 4 | 30.6, 37.1, 36.6 | 35.0, 34.0, 33.6 |
| | 13 | 30.1, 38.7, 31.1 | 34.2, 32.4, 30.2 |
| `dataset get` of it | 4 | 9.1, 10.1, 10.1 | 8.2, 9.5, 8.8 |
| | 13 | 9.5, 8.3, 8.6 | 8.7, 8.1, 7.4 |
| Storing 100 results of 2 MB, from the batch's creation | 7 | 15.3, 15.6, 16.0 | 16.1, 15.9, 14.9 |
| The median download of one | 7 | 0.64, 0.77, 0.50 | 0.70, 0.61, 0.60 |

None is slower beyond the noise. A dataset's download takes 0.2 to 0.3 s more CPU time. Neither version's upload filled the link, but [the present one](datasets.md#the-uploads-pipeline) does, under the same budget.
Archive reads and a follower's state sync were not compared.

## What it replaced, and what it costs

The download window, the hedge counts of each download and the timeout factor of each holder are gone.
Queries keep their own hedging, because a poll must not wait, and submissions keep their window.

- A new client starts with 4 MiB, so a first burst of large downloads can take another round trip or half a second.
- On a full uplink, the slowest third of the holders get their shards last, and may have to repair them.
- Not measured: a link with a long queue or with loss.
