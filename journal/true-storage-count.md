# Making "stored" true

An encoding was stored at 2f+1 acknowledgements. That was false in two cases: the acknowledgers had
[lost their disks](bugs/wiped-acknowledgements-count.md), or the shards [did not encode the result](bugs/bad-encoding-counts-as-stored.md).

## Lost disks

| Option | Outcome |
|---|---|
| Rebuild acknowledged shards of pending encodings | Built earlier and undone. Most cannot be rebuilt, and the attempts stalled the repair of stored ones |
| Clear the bits with a transaction | Unsound alone. A validator's statements have no expiry, so a faulty peer can send the old acknowledgement again |
| Clear all of a validator's bits at once | A free transaction would write every pending row: 6,250 for 400,000 results |
| Clear listed bits, and increment a generation that each acknowledgement names | Chosen: 8 bytes and one read per acknowledgement transaction |

An empty disk does not know what it has signed, and the ledger shows only what was included. So a process that starts beside pending
uploads withdraws once even if it lists nothing. The repair never waits for a withdrawal; only the status and the handover do.

The same replay had a second form. An abandoned data file can be registered again under the same manifest, after validators have deleted
its chunks, and the old acknowledgements counted for it. They now name the upload's deadline.

## Bad encodings

For 400,000 results of 2 MB on 100 validators. The figures are arithmetic, from the [measured](results.md) 8.6 ms to decode and 3.5 ms to
encode. Dispersal itself moves 24 GB to each validator.

| Option | Download per validator | CPU per validator | Outcome |
|---|--:|--:|---|
| f+1 validators check every result | 272 GB | 27 min | Sound without any trust, at 12 times the traffic of dispersal |
| Pay a verifier whose root differs | 0 | 0 | Unsound: the verifier could take every fee |
| Holders check a random linear combination of the shards | small | small | Proves a codeword, but not that it has `result_root` |
| Trust any verifier's encoding, and check the rest | 0 | 0 | One faulty watcher would store a bad encoding and earn its fee |
| Check, after finality, what a verifier and another account do not agree on | 0 when calm; 54 GB if a fifth of the executors lie; 272 GB without a verifier | 0; 5 min; 27 min | Chosen |

The agreement trusts no more than a verified payout does. Waiting for finality spares the checks of lies, and of results whose verifier is
merely late. A check reuses the repair's download, because rebuilding a shard already decodes, encodes and compares both roots. Datasets
have no second party, so they would use the check without the exemption.

Measured once, with a development build on a machine at a load of 70: 100 results of 2 MB on 4 validators.

| Batch | Settled | All stored | CPU of the four storage services |
|---|--:|--:|--:|
| With a verifier, so no checks | 8.8 s | 8.8 s | 0.72 s |
| Without one, so every result is checked | 8.1 s | 10.0 s | 3.49 s |

That is 14 ms for each of the two checks that a result needs, with the serving of its shards. Nothing was measured on 100 validators.

Readers no longer download results to judge them, so `batch wait --results` trusts the ledger without a verifier too.

## A worker's backlog

Each unstored result was a task of 12 KB, and each poll read all of them. A window in the worker would have left the polls unbounded, so the
ledger gives a worker 4,096 uploads at a time. The drain of one result a second was no limit of the link: a recomputed result kept its
thread's permit until the ledger had stored it. The permit is now in bytes.

With 30,000 unstored results of 8 bytes, the executor peaked at 138 MiB, and with 7,000 at 124 MiB. Of the 7,000, 5,071 were stored within
16 s. The rest, presumably recomputed ones, drained at only about 20 a second, with one thread and a load of 100. That is still not the link's
speed. The likely cause is that a thread's next recomputation is not queued until the last has returned; this was not tested.

## Checks

The result simulation wipes validators one at a time, repeats old acknowledgements, and has f validators give false verdicts. It finds both
planted faults: a recovery without a withdrawal, and f+1 false verdicts.
