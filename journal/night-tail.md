# The tail of an attacked night

## Problem

The brief's night, with 100 validators and the production rules, took 218 s at 470154bc. Its limit is 150 s: both executions take 90, and a window 60.
All 1,812 disputes had ended after 149 s, and the last job was final after 208. On one machine, [silent liars](release-comparison.md#what-is-worse) held a night of 25 s for G, which is 20 s more.

## What each wait protects

| Wait | It protects | Verdict |
|---|---|---|
| The window after a change of the leading trace | An independent watcher, from a lie that it has not had `base_window_blocks` to see. A right defender can lose on purpose | Needed, but it can start at the challenge (C6), and the challenge can come earlier (S8) |
| G | Validators, from replays of games that would have ended. No payout depends on it | Worth less than the wait once a batch has few jobs left (D8) |
| A late lease | Executors, from repeating each other's jobs | Unchanged. The last hoarded job was claimed at 96 s, so its window ends 10 s after the last check |

A trace that nobody has proven needs one window after it first stands. So **a night cannot end before its last lie is found plus a window**, unless validators replay that job.

## The changes

### C6: a verifier's challenge opens its trace's window

A trace may lead without a new window if a verifier's challenge has introduced it, and the job has no void claim.

- Watchers already answer every wrong trace that stands, leading or not, and so do those of release 0.6.0. The challenge opens the window for `base_window_blocks`, and that deadline waits for the
  `challenge` and `dispute` lanes (T4). So an honest watcher's claim is in time, whatever f validators and censoring leaders do, and P1 then applies.
- That claim may repeat the leading trace. An executor's key could not do so, and now can beside a rival.
- Only a verifier's challenge opens the window. Sybils could otherwise keep it open for ever, for a bond per window. A verifier challenges again only after its key is barred, which restarts a longer deadline anyway.

**Wrong guess: the second window protects only watchers.** The first version applied to every rival that had stood for a base window. The model checker found a lie that became final in 14 actions:
a right claim is void, the window closes beside a rival, and the defender then loses on purpose. Only the deadline of an open window compares void claims with the leader (W5). So a job with a void claim still gets the second window.

`a_verifiers_late_lie_is_answered_while_the_right_trace_leads` runs the real watcher against that attack. The model has a new role, an honest watcher beside a hostile verifier. Its 173,971 states with three lies violate nothing, and it finds a wrong final trace if the challenge opens no window.

### D8: the last games are escalated after G / 8

It applies once a batch of at least 256 jobs has at most 128 unsettled ones. 100 validators replay about that many short jobs in 10 s.

- A timeout still only escalates, so no property of safety depends on when. The model lets the batch reach its end in any block.
- An early replay costs its loser the replay share, as one after G does. Silence has always bought a replay for that price, so an attacker gains only G of its own time.
- The game goes on, and a refutation cancels the replay. A batch wastes at most its last 128 jobs' replays, so a storm of played disputes stays a storm of games.

| Rejected, none built | Why |
|---|---|
| A shorter G for short jobs | The catastrophe's median game takes 3.4 s. Half of its 5,640 disputes would get 34 replays each |
| A transaction in which a player reports silence | It cannot tell silence from a backlog. Sybils with 780 games on eight cores would turn a played storm into a silent one |
| Poll each game's batch every G / 16 | 14 more timers for each of a storm's 5,000 challenges. One row now marks the batch's end instead |
| Every batch, however small | A played dispute on a busy machine would often end without its refutation, which is the proof that an owner wants to read |

### S8: a conviction moves the account's claims to the front

In a first night no account is trusted, so [checking untrusted claims first](checking-order.md) orders nothing. But each executor's first job is among the longest, and so among the first to be checked.
Its conviction now moves that account's other claims ahead. The order decides no outcome, and a claim moves once, within 256 a block.

It costs an untrusted claim that waits for its verifier one more bit, set and cleared in a row of its account. A trusted claim costs nothing.

**It does not stop a deliberate attacker from buying the window.** One lie on the shortest job, from an account of its own, is still found last. S8 helps against faulty machines and liars with many claims.

| Rejected | Why |
|---|---|
| Replay each disputed job whole, which needs no window | Computed: the last minute's lies need 326 cores of validators, which have about 80. It would gain 17 s |
| Check untrusted claims shortest first | Measured below. It is 20 s faster unless a liar has only long jobs, and then the whole tail returns |

## Measurements

`night_with_late_checks_finds_its_lies_long_before_its_last_check` is the brief's night in virtual time, on the real ledger: 2,000 executors share 200 cores with 200 watchers, and 100 liars change keys and play.
Its executors start at once, and it has no export. Cells are seconds until the last job is final, for seeds 0, 1 and 2.

| | Full size (`GERDT_NIGHT_SCALE=5`), floors of 102, 107, 105 | A fifth, floors of 112, 99, 98 |
|---|---|---|
| None of the changes | 184, 188, 186 | 192, 178, 178 |
| C6 alone | 182, 186, 184 | 190, 176, 176 |
| S8 alone | 160, 161, 161 | 156, 145, 145 |
| **All three** | **158, 158, 159** | 154, 142, 142 |
| All three, and shortest first | 176, 138, 137 | 139, 171, 171 |

D8 gains nothing there, because every game is played.

[One owner's attacked night](../docs/reference/benchmarks.md#one-owners-night) on a quiet 32-core machine, alternately, with the seeds 5611 to 5613. Its target is 1.5.

| | 22608572 | With all three |
|---|---|---|
| Until the payment file, over the floor | 1.33, 1.97, 1.53 | 1.36, 1.32, 1.42 |
| The same in seconds; the floor | 40, 48, 41; 30, 24, 27 | 40, 32, 38; 30, 24, 27 |
| From the last check until the last job is final, s | 4, 21, 9 | 6, 4, 6 |
| The validators' CPU seconds | 75, 69, 71 | 73, 61, 70 |

The changes were not timed apart there. The gain is in the runs in which a liar left games unplayed, which only D8 shortens by more than a window of 3 s.

### With 100 validators

One run each of the brief's night. The second cluster's workers are 8% slower, and faa0180e has other changes too, among them result uploads during the night. Every outcome was right.

| | 470154bc | faa0180e |
|---|--:|--:|
| Half of the lies are challenged, s; 90%; the last | 127; 138; 145 | 112; 125; 136 |
| The last check | 146 | 141 |
| The last job is final | 208 | 198 |
| The payment file | 218 | 203 |
| The limit | 150 | 157 |
| **Over the limit; the target is 1.2** | 1.45 | **1.30** |

**Wrong guess: S8 gains 25 s.** The tail after the last check fell only from 62 to 57 s. Most lies are found about 10 s earlier, but the night waits for the last one.
Unlike the model's, these watchers make almost no progress until the executors end, at about 85 s. Checking the accounts' first jobs then takes 20 s, their games up to 34,
and a moved claim waits behind up to 10 s of a watcher's prefetched leases. All checks take only 55 s. We did not look up whose the last lies were.

The claims now move at the verifier's challenge already, which takes the game out of that series: 3 s at the median, and 10 at p99. **That is a calculation.** The virtual night ends in the same blocks
with it, probably because its first games end while the watchers still wait for cores. A false challenge only reorders checks, and costs its verifier a key.

What stands in the way of 1.2, which is 188 s, is that last lie. Letting a moved claim overtake a watcher's prefetched leases could gain up to 10 s. It needs a field in the worker's task, and was not built.

Beside 5,000 played disputes, D8 made the validators replay for 9.5 CPU-s in all, and every dispute still ended with a refutation.

## Games that expired after a lost region

The region is not the cause. In a catastrophe with 8 validators, 5 executors and one liar, a quarter was killed after 20 s. Of the largest batch's 104 disputes, 25 expired.
All 25 were of one of the liar's six keys, and they were all of that key's games from the first moment at which it had no task. The other keys' games ended with refutations, before and after the loss.

The liar drains an excluded key, and a drained daemon exits when it has no task. The further the watchers are behind, the more of that key's claims are challenged later. A lost region takes a quarter
of the honest cores and none of the liars', so it increases that share. We left the liar as it is, because any liar can be silent. Those games delayed no batch in the large run: its last game ended 3 s after its last check.

## The workers' CPU time

The brief's night had seemed to use three times the expected CPU time. `run-local` on those machines takes 8,614 CPU-s, twice what had been assumed from another machine.
At 470154bc the watchers used about 10,600, by the machines' samples, and the executors about as much.

| The excess of about a quarter | Share of a busy worker's machine, by `perf` |
|---|--:|
| Hashing states and results | 2 to 6% |
| Zeroing fresh pages | 2 to 6% |
| The interpreter, the profiler and the coder's tables, which each of 2,000 processes needs once | 1 to 3% |
| Disputes, which execute their jobs again; computed | 6% of the watchers' |

The rest is probably ten processes per core, which evict each other's caches. We changed none of these: none is over a sixteenth of the time.

The permits for memory and leases that were added after release 0.6.0 cost at most a few percent. Cells are CPU seconds of two executors and two watchers in three alternating runs of `bench night`, on a busy machine.

| | 0.6.0 | 470154bc |
|---|---|---|
| 4,000 jobs of 10^4 to 10^5 steps | 14.3, 14.2, 12.9 | 14.2, 14.6, 14.0 |
| 80 jobs of 10^8 to 10^9 steps, with 2 MB results | 11.0, 12.2, 10.6 | 11.5, 13.2, 10.6 |
| `run-local` of those 80 jobs, twice | 11.6, 12.4, 8.2 | 12.0, 12.3, 9.3 |
