# The gap between blocks with f validators killed

## Problem

With 33 of 100 validators killed in a full night, blocks stopped for 3.6 to 5.3 s and the client's certified height for 6.9 s. The
target is 3 s. **It is still missed:** 3.1 to 3.3 s between finalizations, and 6.8 s at the client. A
[second run](night-at-scale.md#after-020) had 2.0 and 4.3 s.

We logged every proposal, vote and certificate (`gerdt_consensus=debug`) on 31 two-core validators in three sites 100 ms apart.
30,000 short jobs with 650 KB results kept them 80 to 100% busy, and ten were killed. The longest gap was two leader timeouts of
0.97 s each and one slow view. The disk was not the cause: creating a view's journal file, three syncs, took 30 ms at p99.

## Dead leaders

| Option | Verdict |
|---|---|
| A shorter silence in the library's rule | It must exceed both view timeouts |
| Inject a nullify vote in the leader's name | Not built: the library would verify it and disconnect that peer |
| Advance the engine's clock to the leader timeout once the leader is disconnected or has not entered the view | Chosen. A timeout is always safe, and the minimum interval (T1) runs on another clock |

Simulated, with the next five leaders of 16 stopped, the gap fell from 2,140 ms to 442-448 ms if they are killed, and from 2,128 ms
to 1,148-1,164 ms if they freeze (one seed before, three after).

That freed the notarization timeout, which rose from 1.3 to 2.0 s. A Byzantine leader that votes but withholds its block now costs
0.7 s more per turn.

A mistake: the certificate resolver shared the engine's clock, but sleeps until times of the network's rate limiter. It spun after a
jump, which hung two simulation tests. It now runs on the real clock.

| 31 validators, one run each: the longest gap after the kill | Finalizations | Certified height: median validator, worst |
|---|--:|--:|
| Before | 2.59 s | 2.92 s, 3.54 s |
| Dead leaders are skipped | 2.18 s | 3.92 s, 5.41 s |
| And the longer timeout | 1.57 s | 2.28 s, 2.77 s |
| And storage threads under `SCHED_IDLE` | 1.29 s | 1.39 s, 1.70 s |

In the second run a view was abandoned at the old timeout while two voters were still computing its state. The last three runs
settled every job but were stopped before the outcomes were checked. We did not adopt `SCHED_IDLE` on one run, because it would
starve storage on a machine that has other work.

## 100 validators (c11c2a2, one run)

A dead leader's turn costs about 0.18 s. The 33 survivors with logs saw 3.14 to 3.27 s between finalizations, 3.1 to 4.5 s between
executed blocks, and 6.6 to 7.0 s between certified heights. Each of the longest gaps contains a view that waited out the
notarization timeout for the last of the 67 votes.

| View | The missing vote |
|---|---|
| 1080 | A validator that took 1.8 s to execute the parent, and finished it 3.2 s after the median one |
| 1088 | A validator that needed 1.35 s to verify the proposal, which includes computing the state in its header |
| 1034, 1037 | A validator without a log. The two blocks around 1034 repeated an old state, so together these made the client's 6.8 s |

Applying a block took 0.2 s at p90 and 2.0 s at worst. On the 31 validators, the threads for consensus and execution waited for a
core twice as long as they ran. With none killed, finalizations were at most 1.0 s apart, but the client saw 3.0 s: leaders whose
execution lagged repeated an old state for up to five blocks.

The floor for a run of five dead leaders is five hops and a normal view, about 1.5 s at the measured costs. Beyond that, no state is
certified before the slowest survivor has computed it.

## Following the slowest voter

In 0e1ec7f, a lagging validator reports its height. Leaders commit to no state beyond the quorum's, and propose empty blocks while it
is over three blocks behind. The next commit reverts it.

We measured it only on one busy machine: 24,000 tiny jobs, four validators, one killed and one stopped for six sevenths of the time.

| | Client's longest gap | Night |
|---|--:|--:|
| Without | 3.55, 3.22, 2.68 s | 43, 46, 41 s |
| With; a third run failed to start | 3.35, 3.08 s | 40, 43 s |

That is within the noise. There a single heavy block stalled the next vote before any report. It may still help against a backlog of
several blocks, as in view 1080. Not tried: smaller blocks while the quorum has no spare member.
