# `payment release --all-unverified` released nothing after a stale read

**Found by** the tester of the clients, a model. A validator served a state from before the jobs settled, and the command exited with 0.

**Cause.** `decide_selected` chose its jobs from any verified state. `--all-duplicates`, the release after `payment declare` and the holds
before a run of protocol version 3 use it too.

**Fix.** It first saves the barrier of [revoke-skipped-after-stale-read](revoke-skipped-after-stale-read.md). It does so even if the first read
would select jobs, because a stale state can show only some.

**Elsewhere.** Transfers, aborts, cancellations and program uploads skip a write only for a fact that never reverts. An export reads the
batch again after its run, and counts the payable jobs that the run lacks.

**Cost.** One fee and one more wait for a receipt.

**Test.** `payments::a_stale_state_does_not_skip_a_release`.
