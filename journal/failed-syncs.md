# Recovery after a failed sync

## Problem

A validator on a full thin-provisioned disk stopped on a failed `fdatasync`. It was restarted once the disk had space,
ran normally, and reported `log is corrupt` after the next reboot. Linux marks the pages of a failed writeback clean and
keeps them cached. Recovery read the unwritten record, synced it without effect, and appended behind a hole.

The fault tests missed it because their disk kept such pages dirty, so a later sync wrote them.

## Options

| Option | Why not |
|---|---|
| Truncate the last record and append it again | A power loss in between loses a confirmed block |
| Copy the log to a new file at each start | Needs up to 64 MiB on a disk that was just full, and does nothing for the consensus library's files |
| Read with `O_DIRECT` | Needs aligned buffers and a fallback, and the library chooses its own reads |
| Leave a marker file after a failed sync | It must be written to the disk that failed |
| **Sync each file, evict it from the page cache, then read it** | Chosen |

The rejected options were argued, not built. After the eviction a lost write is a torn tail, which every log handles.

## Every file that a node keeps

| File | Finding | Change |
|---|---|---|
| State log, with the saved challenges | The reported fault | Evicted before recovery |
| State pages | Safe: only a log that follows their successful sync refers to them | None |
| Votes, blocks, certificates | The library's `syncfs` at startup has the same gap | Evicted before the runtime starts |
| Shard indexes | The same gap | Evicted before they are read |
| Shard payloads | A second sync in the same process marked the first one's shards durable without writing them | The log fails until it is reopened |
| Chunks of data files | Safe: renamed only after a successful sync | A test |
| Height file | An unchanged height was only synced again | It is written again |
| Genesis, proposal and identity files | A repeated command accepted the cached content | Evicted before the comparison; the directory is synced |

## On a real disk

ext4 on a loop device whose sparse backing file sits on a tmpfs fails writebacks when the tmpfs is full. Each round fills
it under a validator, frees it, restarts the validator, and then remounts the file system and starts it again.

| Binary, on Linux 7.3 | Restart | After the remount |
|---|---|---|
| 0.3.0, idle chain | Runs | Runs: its records are so small that the next append dirties the lost page again |
| 0.3.0, batches arriving | Runs | `log is corrupt` in 6 of 6 rounds |
| With the eviction, batches arriving | Stops on `EIO` | Runs in 12 of 12 rounds, half of them with the consensus files on that disk |

The expectation was that an evicted lost page reads as zeros. It does after a remount, but until then ext4 keeps a stale
`delalloc` extent in memory and fails the read. Treating unreadable blocks as a torn tail would heal the state log
without a remount, but a transient device error would then truncate confirmed blocks, and the library's files would
still fail. So the validator stops, and its message asks for the remount.

The real disk showed one more fault that no simulation had. With the consensus files on it, the first restart of 0.3.0
panicked in the library's `syncfs` in 6 of 6 rounds, because Linux still reported the previous process's error. The
validator now consumes that error first.
