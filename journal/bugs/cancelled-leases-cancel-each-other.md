# Two long jobs on a worker's only thread cancelled each other

**Found by** a model that tested the fixes of the sharing of cores.

**Symptom.** Beside a third owner's stream of short jobs, a job of 70 s saved nothing for 400 s. With shortened deadlines, a lie on it became final.

**Cause.** The pool cancels a third execution on a core. That lease started again with its original rank, which until the daemon's next pass preceded
the short job and the lease whose turn it was. So the pool cancelled that one, which did the same.

**Fix.** The runtime keeps the current order, and a lease that enters the pool or the queue of permits gets its rank from it.

**Test.** `a_lending_lease_that_starts_again_takes_no_core_from_those_before_it`.
