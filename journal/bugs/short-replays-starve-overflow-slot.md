# A third owner's short replays kept a longer one from ending

**Found by** a model that reviewed [the overflow slot](K21-slow-program-holds-replay-slots.md).

**Symptom.** In the queue's tests, one owner held the regular slots, and a replay of 30 s restarted for as long as a third owner had short ones.
Its job could not become final, on either trace.

**Cause.** The time slice followed only the waiting replay's restarts, and first attempts always went first.

**Fix.** The running replay's restarts double the slice too, up to a limit for each class. First attempts and restarts take turns.

**Cost.** Among slow replays of two other owners, a new urgent one waits for about a minute of CPU time instead of 4 s. A replay that
needs more than the limit can still wait for a regular slot.

**Tests.** `a_replay_ends_between_the_short_replays_of_a_third_owner`, `restarts_of_a_slow_replay_delay_a_new_urgent_one_by_a_bounded_time`.
