# A half-connected validator with a wrong clock halted a connected quorum

**Found by** the tester of the core, a model.

**Symptom.** Two of four clocks were 10 minutes ahead, and one of those validators reached only the other. The three connected ones refused
each other's timestamps.

**Cause.** Each voter required a timestamp near its own median, and validators with different peers have different medians.

**Fix.** A voter accepts the whole range that remains without the f lowest and the f highest clocks. With at most f wrong clocks that range
lies within the correct ones, and it always includes the median of a connected quorum. Leaders still propose their own median. After a
failed view they use the clock of the range that is nearest to the parent's, and after each failed round of leaders another one.

**Failed attempt.** Without the step that follows the parent, every block needed a failed round, and the test with ten validators timed out.

Rejected: repeating the parent's timestamp after a stall. Every block would need a stall first, and the ledger's time would stop.

**Cost.** With more than f wrong clocks, a faulty leader can choose within that range, and honest ones can lose their views to timeouts.

**Tests.** `a_wrong_clock_that_reaches_one_member_of_a_quorum_does_not_halt_it`, `a_quorum_finds_a_common_time_although_no_member_has_it_as_its_median`.
