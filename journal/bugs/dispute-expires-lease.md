# A dispute on a worker's only core got it fined for a lease

**Found by** a model that compared the manual with promise P8, which was then weakened.

**Symptom.** With an endless move on the only core, a new lease never started, or ran at a quarter of its rate.

**Cause.** Loading a lease's program or data file had the priority of a later round's move, and waited for all of one. Moves left executions a
quarter of the time, but a lease's expiry covers a job that runs to its step limit only at four fifths of the core.

**Fix.** Loads have their own threads. When the ledger suspends an executor, as it does when a lease becomes late, the leases that it holds
preempt every move until they end. A quarter of 1.25 declared times and all of the remaining 3.75 exceed the step limit's 4. P8 is restored.

**Cost.** An executor with a late lease plays no game, so validators may replay the segment. A load runs beside a job instead of pausing it.

**Tests.** `a_lease_loads_its_program_during_a_later_round_of_a_game`, `a_late_lease_has_the_whole_core_until_it_ends`.
