# What a conviction costs an executor

## Problem

In [the catastrophe with 100 validators](catastrophe-at-scale.md), two executors lost a bond for each of 16,410 lies and never lost a lease.
The watchers played all those disputes, and ended 118 s after the executors. A machine with bad memory would do the same to its account's funds.

## Method

The virtual catastrophe now also runs with that night's shape, at a quarter of its jobs and cores: 100,000 jobs of 10^8 to 10^10 steps, 2 liars, 2 hoarders
and a slow executor. A dispute takes 1.7 times its job's time from a watcher, as [measured](night-accounting.md). Liars make no move, and replays never queue.
It runs as `cargo test -p gerdt-ledger short_job -- --nocapture`, with `GERDT_SEED`. The rejected options and the liars that only they needed were patches that are not committed.

**The model was too kind.** Its first run without any rule had 128 disputes. A liar that one block both registered and convicted never saw
the new suspension, and stayed idle. With that fixed it had 6,557, and the real night's pattern: executors ended at 511 s, watchers at 627 and replays at 646.

## The rule

L5 returns the leases of a convicted key, and excludes it for a time that each eliminated claim doubles.

| Option | Verdict |
|---|---|
| Two halvings of the account's allowance, which claims undo (fd4a58c8) | A liar with under half of false claims keeps its allowance, and each owner must convict it anew |
| Exclude the account | Not built. One faulty machine would end the running jobs of a fleet of 1,000. A new account costs a deliberate liar no more than a new key |
| Bar the key for good, as W2 does | Not built. Its daemon would exit, and its open games would become replays |
| Refuse its registrations | Not built. A restarted worker would look as if it had failed to start |
| Pass it over in the matching | Not built. Idle keys rank first, and three blocks in four pass over only 64 workers |
| **Remove the key from the ranks until a timer fires (chosen)** | A lease reads no further row. A single fault costs its machine 30 s and its running jobs |

Each cell is the time over the floor, and the disputes. Several values are seeds 0, 1 and 2.

| The liars | Without L5 | With L5 |
|---|---|---|
| Register again at once | 1.16, 1.17, 1.07; 5,548 to 6,557 | **1.02, 1.01, 1.01**; 92 to 150 |
| The same, with a lost region | 1.20; 8,278 | 1.02; 92 |
| The same, with jobs of 20 minutes | 1.035; 1,575 | 1.029; 80 |
| Lie on a quarter of their jobs | 1.09; 2,097 | 1.02; 26 |
| Change accounts after each conviction | As in the first row | **1.18, 1.20, 1.09**; 7,655 to 8,696 |
| Are honest for the first 440 s | 1.07; 3,361 | The same: the executors have ended before the first conviction |

**L5 stops a faulty machine, and not a deliberate liar.** One that changes accounts is even slightly worse than before, probably because a new key has no failure
that keeps it from prefetching. It can also sign its claims with a second key of its account, which holds no lease. Blaming the lease's key instead would let one stolen key exclude its account's others.

## Against new accounts

The liars change accounts in each row, and L5 applies.

| Further rule | The liars also | Result |
|---|---|---|
| An account without final work holds at most two bonds per core | | 1.02; 144 |
| | Lie on a quarter of their jobs | 1.08; 1,232, against 1.09 and 1,954 without the rule |
| | Change accounts as soon as they get no lease | 1.08; 972 |
| | Register 128 times their cores | 1.14; 6,582 |
| | Do both of the last two | 1.17; 8,431 |
| After a conviction, an owner's batches with 50 final jobs go only to trusted accounts | | 1.06, 1.08, 0.98; 2,221 to 3,031 |

**Wrong guess: an allowance that grows with final work holds against new accounts.** Its first row looked like the answer, but one line of configuration undoes it.
A limit that ignores the declared cores would slow every honest fleet's first night, and parallel accounts cost 0.02 each, beside at least 100 for a lie.

The last rule lets one bond keep every honest newcomer from an owner's jobs, and so from ever being trusted. We expect a liar to evade it with accounts that
have each done one honest job, but did not run that.

We kept neither. No rule on leases can bound disputes: any account can challenge a right claim for the same bond, without a lease or an execution. What remains is the bond,
a cheaper dispute, and [finding lies early](checking-order.md).

## The fault tests

The liars of `bench chaos` now change keys, and so do those of the tests that count their lies or have several batches.
We missed one at first: a browser test gave its only executor, excluded for hours, a batch without a verifier, and hung.
Runs of 120 s on a busy machine compared a release build of cce9042f with a debug build that has L5. All four passed.

| Seed | Jobs with a false first claim, before | After | Eliminated claims, before | After |
|--:|---|---|--:|--:|
| 1 | 68 of 269 | 119 of 327 | 196 | 327 |
| 2 | 81 of 268 | 97 of 280 | 241 | 257 |

`--lying-executors` keep their keys unless `--liars-change-keys` is given, so only figures with that flag compare with those of earlier releases.
The scheduler's random adversary convicted no key twice in a way that showed a missing doubling. Each seed now also runs with a liar that lies on every job.
