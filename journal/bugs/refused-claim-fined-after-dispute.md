# A connected executor is fined if a dispute ends just before its lease expires

**Found by** the tester of shards, a model.

**Symptom.** An executor finishes a job during an outage. Another one claims, a lying verifier challenges, and the window closes. The
first returns, and its claim is refused with `WindowClosed`. If the dispute ends up to about 8 blocks before its lease expires, it
pays the penalty, against P8. No payout is wrong.

**Cause.** The ledger waives the penalty only if the window is closed at the expiry (S4). The executor's task does not change when
the dispute ends, and it sends its claim only every 8 blocks.

**Status.** Open. No change was implemented.

**Rejected.**

- Declining a finished lease after `WindowClosed`, even if only when the executor agrees with another lease holder's leading trace.
  That defender can lose its game on purpose, which makes the lie lead and opens the window again. On real processes the waiting
  executor's claim then came 2 blocks later and eliminated the lie. After a decline, nobody would have challenged it.
- Sending the claim more often. Inclusion takes blocks, so a shorter interval remains in which the executor is fined.

**Not tried.** The ledger could extend late executors' leases by half of `base_lease_blocks` when a closed window opens again or its
job settles, as `extend_superseded_leases` does at a first claim. That gives up no claim, but changes the state transition.

**Test.** `a_late_executor_pays_no_penalty_if_the_dispute_ends_just_before_its_expiry`, in the ledger's `scheduling_attacks`, is expected to fail.
