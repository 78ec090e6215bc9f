# Busy connections kept a validator from accepting a watcher's

**Found by** the tester of credentials, a model. 0.4.0 has it too.

**Symptom.** A keyless client held 8,150 connections with pipelined requests, and opened 100 more a second.
A watcher on another address could not connect, and a false payout became final.

**Cause.** At the connection limit, the listener waited for each evicted task, which was scheduled behind thousands of others. The kernel's backlog overflowed.

**Fix.** Up to 128 evicted connections may be closing at once, and [poll permits](invalid-credentials-block-api.md) keep a scheduler round short.
An eviction reads an ordered index instead of scanning every group under the table's lock.

**First attempt.** On the flood's own address, a new connection waited for two permits, became the oldest and was evicted.
Its age now restarts whenever it makes progress toward its first request.

**Cost.** Up to 128 more descriptors.

**Tests.** `busy_connections_at_the_limit_do_not_delay_accepting`, `a_new_connection_that_makes_progress_outlasts_an_idle_one`.
