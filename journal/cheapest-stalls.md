# The cheapest ways to stall a payout or fine a worker

## Problem

The fault tests tried only faults that the code had hooks for. This review started from the other end: what is the least that an
account with some funds pays to delay an honest payout by an hour, or to make an honest worker pay a penalty? All figures are for the
production parameters and jobs of 20 minutes.

Candidates ran on a devnet of four validators with `--production-rules` and a genesis that is no test network, through the client
library. Those that need an hour ran against the ledger in virtual time. Each devnet figure is a single run on a machine with a load of up
to 280, so the fees are exact and the seconds are rough. Blocks grew during the review, so the later floods had 20 accounts instead of 12,
except that of chunks.

Three things turned out to be unpriced: the *estimated time* by which leaders fill a lane, the work at the end of a block, and a core
that a job holds for longer than it declares. Windows count blocks, so blocks that are 15% slower delay a 6.7-hour night by an hour.

## Fixed

| Attack | Before | After | Test |
|---|---|---|---|
| Aborts of 512 missing jobs fill the `general` lane. Submissions, registrations and exports wait | Devnet: a transfer waited 58 s for 14.30, or 890 an hour | 51 s for 1,300, or 92,000 an hour | `an_abort_pays_for_its_whole_range` |
| Tiny chunks of a program of 256 chunks do the same. The first one completes the program, so the others are refused and free | Devnet: 24 s for 10.26; 490 an hour of estimated time | 45 s for 372, or 30,000 an hour | `transactions_that_an_earlier_one_of_their_block_invalidates_pay_their_fee` |
| Executors decline one job of their own, and name it 1,024 times. That fills the `claim` lane | Devnet: an honest claim took 127 s instead of 4, for 15.84 in fees and 138 in avoidable penalties | 38 s for 1,026, or 97,000 an hour | `a_slot_release_pays_for_each_job_whose_lease_it_does_not_decline` |
| Eight verifiers repeat a trace that the owner has paid for once | Computed: 11,500 an hour for the `claim` lane's bytes | 46,000 | `a_verifier_pays_for_a_second_copy_of_the_leading_trace` |
| Watchers leave 1,024 leases unanswered per registration, and each is granted, late and expired | Computed: 360 an hour to double the time of a block | 45,000 | `a_watcher_pays_for_the_leases_that_its_registration_can_leave_unanswered` |
| Sybil owners queue payment runs | Computed: 6,500 an hour, at 8 turns a block | 24,000, and 71,000 at today's 24 turns | `payments.rs` |
| 48,000 shares of sybil owners wait for unfit watchers, and each block visits all of them | 960 once, and nothing after that. 416 ms of reads per block; devnet blocks took 606 to 715 ms | 4 ms; 400 to 408 ms | `the_time_of_a_block_does_not_grow_with_the_shares_of_sybil_owners` |
| Those shares use up the skip budget of an owner that executors list | Its jobs got no lease | One rotation | `sybil_owners_delay_a_listed_owner_by_at_most_one_rotation` |
| 16,384 unfit executors hide the fit ones | 330 once, for as long as they stay | 2.56 a block, or 23,000 an hour | `unfit_executors_beyond_the_skip_budget_are_suspended_until_a_fit_one_is_reached` |
| A hoarder overflows the `claim` lane, so its lease is never late | Unbounded | 4 minutes a lease | `hoarders_that_hold_the_claim_lane_delay_the_verifier_by_under_40_minutes` |
| A served owner declares endless jobs as 2 ms | 0.34 a job. The honest owner had 0 of 40 jobs done after 2.7 hours, and the executors had paid 2,200 | All 40 in 100 minutes, as P6 promises | `endless_jobs_that_are_declared_as_short_keep_only_half_of_the_executors` |
| Anyone repeats an honest executor's signed decline after the job is leased to it again | A penalty of 1.20, for two slashed bonds | Refused | `a_repeated_decline_does_not_end_a_later_lease_of_the_same_job` |

Each named test fails with its fix switched off.

### Lanes

I expected a lane's flood to need thousands of accounts. Twelve are enough: a leader takes each account's oldest transaction, oldest
first, so a few accounts with a backlog precede every newcomer until that backlog is gone. The fee never rose, because it follows bytes.

| Option | Why not |
|---|---|
| Rank transactions by their own weight too, lightest first | Exports would pass, but a submission's large transactions would starve |
| Let estimated time raise the lane's fee | An attacker would pay 13,500 an hour to make an honest night pay 60,000 |
| Charge the leaders' estimates | They change with every optimization, and no state may depend on them |
| The leader applies its block while it selects | It doubles the execution, on the path to the proposal |
| **A flat fee for the work beyond the size (chosen)** | An honest night pays up to 25 for slot releases, 12.80 for its export and 0.16 per watcher core |

A transaction that its own block invalidates pays only if it was valid before that block, and only for its first copy. Otherwise a
leader could drain an account by repeating its old claims.

### Sybil shares

My first run slowed nothing. With one unfit watcher per verifier the retries died out, because each block finished some groups. With three, one
group alone exceeded the skip budget, and all were retried for ever.

A queue of changed groups would keep the design event-driven, but one group can have any number of owners. Polling 512 shares a block needs
no events for them at all, and changes nothing while there are fewer. An outsider can still spend its own skip budget: 42 ms in a block.

For unfit workers I first wanted a lower rank instead of a suspension, which would cost honest ones nothing. But 16 unfit watchers under 1,024
shares use up the budget at any rank. A suspension consumes the worker. It takes the first 256 that were passed over, not the
later ones: sybils that stay just within the budget would otherwise have the same honest worker suspended in every block.

### Declared time

Three faults added up. The table counts the honest owner's 40 jobs, on 20 executors.

| Rules | Jobs done |
|---|--:|
| None | 0 in 140 minutes |
| A: no prefetch for an executor whose lease was late | 14 in 140 minutes |
| A, and B: a late lease counts as a whole core | 14 in 140 minutes |
| A, and C: a block divides idle cores equally | 34 in 140 minutes |
| B and C | 0 in 100 minutes |
| All three | 40 in 100 minutes |

I expected A and B to be enough. But the leases expired together, and were granted again at a sixteenth of the load each. When
cores become idle one at a time B matters: 248 jobs in 6.7 hours against 55.

## Left

[protocol.md](../docs/reference/protocol.md#limits) publishes these.

| Attack | Price | Why it stays |
|---|---|---|
| Two hoarders delay a verified job by 31 minutes | 0.02 | A penalty on the superseded decline would raise it to 2.40, and fine honest overruns. A second hoarder that claims the right trace just before it is late gets nearly the same delay, and earns the fee. Letting the verifier claim after one late lease would give 6 minutes, but one execution for every late job |
| Three hoarders and no verifier: final after 97 minutes instead of 21 | 0.06 | The same. `batch submit` names a verifier by default |
| No honest executor can fund the bond of the queue's first job, and a sybil executor stays busy with its own. None of four jobs had a lease after two hours; without the sybil, three had | 0.36 | See below |
| A served owner declares too high a rate: one job cost 20 executors 8.00 in an hour and 12.00 in three | 0.36 | Only the verifier could witness the job's speed, and that owner chooses the verifier and can compute the trace in advance. The penalties are burned, and the owner is named on the ledger |
| A served owner takes the idle cores just before a night | Computed: 0.60 per core and 20 minutes; less with endless jobs, whose leases expire within 2.1 hours | Leases are not preempted |

The busy sybil is the cheapest unbounded stall that is left. It also works when a batch has no honest executor at all. Without a sybil, such a job still
holds its queue until every executor is idle. Each fix that I
found has a cheaper attack or a cost to honest nights:

- Moving a job back when an idle executor cannot fund it lets one unfunded sybil move every job back.
- Searching the queue for a smaller bond is new free work in every block.
- Letting the verifier claim a job that has had no lease for two late times would bound this and every other attack on the executors' pool. But a night
  whose executors are that far behind its watchers would then be executed once.

## Considered, not run

| Candidate | Estimate |
|---|---|
| Challenge in the window's last block and stay silent | One bond of 1,708 for about 3 minutes; `dispute_prices.rs` covers it |
| Force a whole replay of an honest job | About 500 bonds for 20 minutes |
| Hold the urgent replay class with a slow program | About 400 a minute for each slot |
| Refuse honest claims with a full `claim` lane until their leases have expired, then stop. Watermarks resume while the claims still wait | 82 minutes of the lane, for 1.20 a lease |
| Keep a saved challenge's watermark by having it refused for funds in every block that includes it | It needs a claim and a transfer in exactly those blocks. One miss costs a bond and closes every due window |
| Overflow a lane with transactions that expire before any leader can include them | No fee, but 32 MiB within one block to each of 34 validators, every 6 s. It delays lease expiries and verification deadlines, and lateness by 4 minutes. [Fixed later](bugs/expiring-claims-silence-watermarks.md) |
| Invalidate pending transactions in the parent block | Free only while leaders select without the parent's state, which is when execution lags |
