# A restart halted the chain while two clocks were wrong

**Found by** the tester of consensus, a model.

**Symptom.** Three validators reported `voting`, but refused each other's timestamps, and the status named a correct clock as wrong.

**Cause.** Readings never expired. Two validators counted a stopped peer's clock and the restarted one could not, so their medians differed.

**Fix.** Readings older than 5 s count only if the recent ones are no quorum. Accepting any timestamp after a stall was rejected, because a
faulty leader could then choose the ledger's date.

**Limit.** A peer that is connected to only some validators [also split their medians](partial-link-splits-network-time.md).

**Test.** `the_clock_of_a_stopped_validator_does_not_split_the_median_after_a_restart`.
