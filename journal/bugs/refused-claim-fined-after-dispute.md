# A connected executor is fined if a dispute ends just before its lease expires

**Found by** the tester of shards, a model.

**Symptom.** An executor finishes a job during an outage. Another one claims, a lying verifier challenges, and the window closes. The
first returns, and its claim is refused with `WindowClosed`. If the dispute ends up to about 8 blocks before its lease expires, it
pays the penalty, against P8. No payout is wrong.

**Cause.** The ledger waives the penalty only if the window is closed at the expiry (S4). The executor's task does not change when
the dispute ends, and it sends its claim only every 8 blocks.

**Fix.** Under protocol version 5, when a window that was closed during a dispute opens again or its job settles, each late executor's
lease lasts at least another half of `base_lease_blocks`, as after a first claim. The executor's next claim then counts or ends the lease.

**Cost.** A silent executor is fined that much later, and its job is pruned no sooner. Finality does not wait for a late lease. The
extensions do not add up, a job settles once, and each reopening takes the elimination of a claim.

**Rejected.**

- Declining a finished lease after `WindowClosed`, even if only when the executor agrees with another lease holder's leading trace.
  That defender can lose its game on purpose, which makes the lie lead and opens the window again. On real processes the waiting
  executor's claim then came 2 blocks later and eliminated the lie. After a decline, nobody would have challenged it.
- Sending the claim more often. Inclusion takes blocks, so a shorter interval remains in which the executor is fined.

**Test.** `a_late_executor_pays_no_penalty_if_the_dispute_ends_just_before_its_expiry` and
`a_late_executor_pays_no_penalty_if_the_window_reopens_just_before_its_expiry`, in the ledger's `scheduling_attacks`.
