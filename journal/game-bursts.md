# Bursts of games

## Problem

An attacked night on the wide-area network had all its checks at 81 s, but its last dispute ended at 90 s, with idle workers and
validators. We first suspected lost moves, since players repeat them after 1, 3 and 7 s.

The winners' logs pointed elsewhere. The slowest game took 9.3 s, of which its watcher computed for 0.1 s, and the last disputes ended
in lumps. A liar leases jobs of similar length together, so watchers check them together, and one thread then has many games.

The [scan](flood-defense.md) played those breadth-first. Every later round waited for the other jobs' first rounds, so all games ended
with the last. And the cache keeps eight machines, so later rounds executed their jobs again.

## Order of moves

| Option | Decision |
|---|---|
| Rank later rounds first | Not built: each would still wait for a running first round, seven times per game |
| Play one game at a time | Not built: the core would idle for eight network delays per game |
| A later round of a job's only game preempts other moves | Kept. Floods keep the scan |

Three alternating runs on one machine at load averages of 55 to 90, with four validators and no added latency:

| | The scan | Preemption |
|---|---|---|
| A liar with 32 jobs of 2.5 to 4 x 10^8 steps, against 8 watchers: median game | 7.1, 4.2, 4.8 s | 1.4, 0.9, 1.1 s |
| The slowest game | 7.8, 5.1, 5.2 s | 3.3, 3.3, 2.4 s |
| The liar's CPU time | 6.1, 4.6, 4.0 s | 3.2, 2.3, 2.4 s |
| An honest defender of 12 jobs of up to 10^9 steps: median game | 3.1, 2.0, 3.8 s | 1.2, 1.8, 1.8 s |
| The slowest game | 3.1, 2.1, 3.8 s | 3.4, 3.2, 3.3 s |
| The defender's CPU time | 2.3, 2.1, 2.3 s | 2.5, 2.3, 2.7 s |

The watchers were paused until the liar had claimed everything. The honest defender's snapshots fitted its cache, so it gains only in
the median, and the switches cost it a tenth more CPU time.

## Delivery

Both kept changes follow from arithmetic and were not timed.

| Change | Reason | Decision |
|---|---|---|
| Ten relays instead of eight | With 33 hostile validators, one network of 2,100 workers in seven had a worker without an honest relay. Now one in 90 does | Kept |
| An idle watcher sends challenges and refutations to ten validators | One first attempt in 30 reaches only censors and waits 8 blocks, so one of a night's last hundred disputes nearly always does. Busy watchers keep three: ten would add a fifth to the night's deliveries | Kept |
| A busy worker posts each move to five relays in turn | We expected it to halve the relays' work | Reverted |

The last is the commit "Post a busy worker's moves to half of the relays in turn". In three alternating storms of 2,000 games with 31
validators, at load averages of 100 to 250, validators used 156, 156 and 168 CPU seconds with it, and 119, 144 and 128 without. We did
not find out why. The two workers' binaries also differed in unrelated commits.

Hostile relays lost no game: with 10 of 31 validators dropping every move, all 5,000 games of a storm ended at one step.

## Ordinary jobs beside a storm

The benchmark had sent batches of eight in series, so a slow ledger received fewer jobs and the p99 was the worst of 96. Those jobs
also shared an owner with the attacked batch, whose declared time lengthened their windows (C6) most in the calm phase. Jobs of another
owner now arrive as a Poisson process, 50 a second.

We first subtracted the calm p99. In the first full-size run, a few calm jobs took 7 s to be admitted, for a reason that we did not
find, and the delay came out as -0.9 s. The reference is now the calm median, which makes even a calm run's p99 about 0.6 s late.

That run had 100 validators, no censors and the scan. Its 5,000 playing disputes took 10.6 s:

| Phase | Ends at | Bound |
|---|--:|---|
| Challenges | 1.8 s | Four blocks |
| Games | about 7 s | The workers' 384 cores, with over a third of their time in the kernel |
| Refutations | 10.6 s | 8.5 MB, mostly in eight nearly full blocks of 0.4 to 0.8 s each |

Its 497 ordinary jobs were 3.0 s late at the median and 5.0 s at p99, against a target of 2 s. The storm's 26 blocks took 10.1 s instead of
6.5, and a window counts blocks. Validators were up to 90% busy while they relayed.

Not built: limiting the `dispute` lane to its reserved 256 KiB. That is 170 refutations per block, or 300 a second with censors and the
night's block times, where the night's last seconds bring 350. And blocks of under 130 KB also took 0.3 to 0.5 s while moves were relayed.
