# What an idle chain and idle workers cost

## Problem

With 100 validators of two cores and 2,128 workers, an idle chain took 38% of each validator: the network tunnel and the kernel 20, consensus 7, and the API 5 (the host
took the rest). It sent 2,300 packets a second with blocks of 400 ms. Replays got a third of a validator. Idle workers' daemons took 4 to 6% of their machines.

## Result

100 validators in four sites with 2,128 idle workers and blocks of 250 ms, after a storm. One run each, on different machines of one kind.

| | Validator busy | Its packets a second, each way | Consensus | API | Tunnel | Workers' daemons | A claim's inclusion: median, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 470154bc | 41% | 2,330 | 10% | 5% | 9% | 3-5% | 0.78 s, 1.06 s |
| faa0180e | 19% | 1,020 | 5% | Under 1% | 4% | 1%, and 3% during a refresh | 0.79 s, 1.52 s |

## Consensus

100 validators on one quiet machine of 32 cores, with blocks of 250 ms. Each row has three alternating runs of 15 s, or of 8 s for the last two.
Counts are from `ss --info` and `/proc/PID/task/*/schedstat`, per validator and block.

| Version | Data packets | All packets sent | KB sent | CPU, ms | Wake-ups |
|---|--:|--:|--:|--:|--:|
| 470154bc | 395-397 | 594-599 | 54 | 48.4-49.3 | 350-363 |
| **Collectors** | 138-140 | 230-235 | 33 | 29.6-33.5 | 327-335 |
| The same with one thread for tasks | 135-138 | 223-228 | 33 | 27.6-29.5 | 274-278 |
| The same, and only collectors send finalizations | 141-145 | 235-241 | 21 | 30.2-32.0 | 334-347 |

The library broadcasts a notarize vote, the notarization, a finalize vote and the finalization, and we added a clock reading every second: 4.25 packets to each peer,
and half as many acknowledgements.

**Roofline.** The [voting guard](voting-guard.md) needs a certificate from 66 peers before each finalize vote. Nobody knows which 66 run, so that round has 99 packets, and as many
acknowledgements unless other data carries them. The rest can take one packet per vote. A validator also signs twice, checks two certificates (3.4 ms together) and makes
[17 syncs](block-syncs.md).

| Option | Packets per block | Verdict |
|---|--:|---|
| **Votes go to the next eight leaders; finalizations and clocks share the next notarization's packets** | 131 writes in the simulation, against 406 with the clocks already shared | Chosen |
| One collector | About 102, calculated | Each dead leader would delay a block, and three validators in four would be two hops between sites from their certificate |
| Finalize votes share the packets of the next notarize votes | About 200, calculated | Finality would wait for the next interval: 100 to 250 ms more |
| Only collectors send finalizations | No fewer | A peer that no collector reaches would depend on later views |
| One thread for tasks | 2.5 ms less | It would also code and hash full blocks |
| No empty blocks | None when idle | Windows count blocks, and a storm is not idle |

Every message is only deferred, or replaced by a certificate that this validator sends to all. So the engine sees nothing that a slow network could not cause, and neither its rules
nor the guard changed. Peers of 0.6.0 need no change either.

**Costs.**

- A certificate takes two hops where a vote took one. With 100 simulated validators and independent latencies of 5 to 50 ms, half of them execute a block 256 ms after its timestamp
  instead of 227, and with 33 killed after 325 instead of 291. The interval is unchanged. In sites the second hop is usually local.
- If all eight collectors freeze, that block is final up to three intervals later.
- Conflicting notarize or finalize votes reach only the collectors, unless their signer sends them further.

With two collectors, which makes four validators use them, 82 of the 83 consensus tests passed. The other kills five consecutive leaders and allows no deferral. That led to the rule that a vote
goes to all while no collector is connected. `bench chaos --validators 13` broke no promise in one run of 120 s.

**What the new timing exposed.** `full_blocks_need_no_timeout_on_slow_links_with_f_validators_down` lost a view. The check of a peer's connection answered "connected" beyond its
rate of four calls at one instant, which in virtual time four dead peers use up. The leader monitor then skipped a dead leader 100 ms late, just as the engine entered the next view, and
its jump of the clock ended that view too. The check now repeats its last list.

**What remains.** 40% of the packets are bare acknowledgements. Of the CPU time, 19 ms are not explained by packets at 70 µs each, the rate at which the first two rows differ. They are the
signatures, the syncs, and the wake-ups of about 50 file operations on blocking threads.

## Established connections

| Cost | Cause | Change |
|---|---|---|
| 8,500 wake-ups and 25,000 row reads a second on each validator | Each connection rechecked its credential in every block interval | It does so when it is next used. One task rechecks all while over half of the slots are taken: below that, stale funds displace nobody |
| 100 wake-ups a second in each worker, which led its profile | Each connection's task polled for a failure | It sleeps until its refresh or a failure |
| Two packets per connection in 20 s | The HTTP library's default TCP keep-alive of 15 s | Off |
| 106 requests a second on each validator | A refresh every 20 s | Every 50 s, which is below proxies' usual 60. After any failure it is 20 s again, because a restart of all validators closes the idle connections unnoticed |

With 9 workers in the runs above, the API threads went from 0.36-0.46 ms per block to 0.01. A worker went from 0.91-1.04 ms of CPU a second to 0.70-0.75. That understates its gain: on loopback
all its timers start together and share their wake-ups.

A worker now mostly checks certificates: one for each poll of 4 s and one for each cross-check of 10 s. Skipping the latter unless it claims a greater height would save 28% of that, or about
0.7% of a night's cores. It was not built.

**Wrong guess: the fairness and timeouts added after 0.6.0 made requests costlier.** CPU µs of the API threads per request, in three alternating runs on a busy machine:

| | Empty | Query | Queries on 64 connections | Query on a new connection |
|---|--:|--:|--:|--:|
| 0.6.0 | 24-31 | 112-167 | 86-105 | 174-386 |
| 470154bc | 23-34 | 42-180 | 87-110 | 191-256 |

## 10,000 workers

10,000 clients with an account each held connections to one validator, which has 6,144 established slots. One in 100 polled it. Figures are from the 50th second on. The first two rows are single runs on a busy machine.

| Version | API threads, % of a core | New connections a second | A status request, ms |
|---|--:|--:|--:|
| 470154bc | 63-71 | 198-321 | 2,100-4,100 |
| One task rechecks, in a development build | 29-35 | 191-265 | 3-59 |
| With the backoff: three runs on another machine, from 75 to 100 s | 22-32 | 97-152 | 1 |

The rechecks of 6,144 connections had starved the API threads. Next, a third of their time went to the search for a victim, which is linear in the accounts. Each refused connection
repeated it up to three times, and its worker tried again every 20 s. Now it is searched once, and a refused worker backs off to 50 s.

In those three runs all workers started at once. Only 5,500 to 6,200 connections were open after 50 s, and the slots filled at the next refresh. Of about 500 polls in the steady state that one half of the
workers sent, up to 4 failed and up to 18 were over a second late. One status request of twelve took 1.4 s. At a load average of 300 on 32 cores, status requests exceeded 10 s, with the API threads at 5 to 12% of a core.
The search is still linear.

The 3,856 others use HTTP/1.1 and have no protection from floods. More than 2,048 of them cannot all poll one validator.

## A write's latency

With a third of the validators censoring, calculated from the [measured stages](latency.md):

| Stage, ms | Blocks of 250 ms | Of 400 ms |
|---|--:|--:|
| To an honest validator, and on to the leaders | 50-200 | 50-200 |
| Waiting for an honest leader's proposal: one interval on average | 250 | 400 |
| Until the vote | 80 | 100 |
| The next block, whose header certifies the state | 250 | 400 |
| Its finality, and the reply | 200-250 | 200-250 |
| **Total** | **830-1,030** | **1,150-1,350** |

100 validators admitted an ordinary job in 0.87 s at the median, with blocks of 250 ms. So a small write is at its limit: no poll or timer is on its path. The slow ones were chunks of jobs and payments. All but four
at a time went only to the primary validator, and waited 12 blocks if that censored.

Now a chunk of 16 to 128 KiB goes to two more validators if the first replied within a third of a second. Slower replies show a full uplink, which then carries at most a quarter more. The two stay the same, so their connections are open.
`batch submit` of 6,000 jobs with a new client, 7 validators and 2 censors, alternating, in three runs of 12 each:

| | Mean blocks | Longest | Submissions that needed a resend |
|---|--:|--:|--:|
| One validator | 11.0, 9.8, 10.3 | 20, 19, 21 | 10 of 36 |
| **Three** | 7.0, 6.6, 6.9 | 9, 7, 7 | 0 |

With 33 censors of 100, all three censor for one client in 30. A fast uplink carries three times the bytes, and two more validators check each job. The effect on a submission of 400,000 jobs was not measured.

Not built: accepting the next block's notarization in place of its finalization would save 100 to 130 ms, but changes every proof and the evidence format.
