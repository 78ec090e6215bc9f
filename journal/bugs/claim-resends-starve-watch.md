# In a storm, the claims of `gerdt watch` starved its polls

**Found by** a model that tested disputes.

**Symptom.** Beside 20,000 tiny lies, a covered job of 1,000,000.00 became final with 0.00. The watcher used up to 7 GiB.

**Cause.** Each lie had a task that sent its claim to every validator, and asked each for a receipt, every 2.5 s. Its timeout cancelled nothing.
The polls waited behind those requests, and only a poll ended a task. The daemon's challenges bypassed its limit on sends likewise.

**Fix.** [One queue for each validator](../challenge-queue.md), for the watcher and the daemon. In the same experiment the target was challenged 6 s after the lie, with 730 MiB.

**Cost.** In a storm, only some claims have their receipts logged. A claim that has no quorum in time costs an extension.

**Tests.** `the_submissions_in_flight_do_not_grow_with_the_lies`, `the_peak_request_count_does_not_grow_with_the_challenges`,
`a_lie_whose_claim_has_no_quorum_is_reported_and_extended_before_its_deadline` and `lies_beyond_the_pending_trace_limit_keep_their_extensions_and_the_largest_bonds_go_first`.
