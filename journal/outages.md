# Where `settle` waits for an outage

**Problem.** `settle` repeated the whole night after an error that `find_outage` listed. Testers found five steps that the list missed: the reads while the
jobs load, a stalled upload, the download for an upload's plan, `--min-executions` and `--evidence`. The last two had turned their cause into text or a box.

| Option | Result |
|---|---|
| Add the missing variants | Rejected. The dataset reader's error is a string inside the machine, the loading is outside the loop, and a repetition loses hours of local executions |
| Repeat on `ErrorKind::Unavailable` | Rejected. It never ends for a lost encoding or a local failure, which have that kind too |
| A deadline in the client's shared state | Rejected. Python's calls share that state, so a `fetch_report` would wait until the cutoff of another thread's night |
| A deadline in the handle, and a wait at the request that fails | Chosen |

`WaitingClient` waits in queries, the block poller, downloads and the upload's stall check. `MaybeOutage` classifies errors with exhaustive matches.
Dropping the handle ends the waits of its clones, because a thread that reads a dataset blocks on a detached download.

**Wrong guess:** that this makes the outer loop unnecessary. While a request waits, a transaction can expire, its receipt be pruned, an upload be deleted or a watcher be
suspended. A list of those would be `find_outage` again. The rule now needs none: a refusal or an unknown outcome is final only if its attempt has met no outage.
A real refusal costs one more attempt, and the attempt repeats its local executions.
At first that also held after the cutoff, so with full disks the command ended a whole upload timeout late.

**The test.** A night for each request would take an hour. Proxies instead fail every request at all validators until it is repeated, so one night meets all outages.
With a fixed delay of 2 s that would take minutes, so the delay now starts at 50 ms. A lost quorum takes 20 s to detect, so that test runs on the mock chain with a timeout of 1 s.

**Not covered.** After the cutoff, an outage ends the command with status 6, also during the executions of `--min-executions`.
