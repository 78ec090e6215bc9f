# A validator that replayed old states hid a halt

**Found by** the tester of the clients, a model. One validator served the old certified states of a halted chain in increasing order. While the
others took more than a second to reply, `status` printed `finalizing blocks`.

**Cause.** `observe_progress` accepted any greater height, however old its timestamp. The comparison with other validators took a second of silence as
agreement, which also made a frozen primary validator look like a halt.

**Fix.** A stale block shows progress only if f+1 validators each prove a height and then a greater one. The comparison waits for up to 4 s while
at most f validators have replied. `monitor`, the dashboard and Python call the same `fetch_status`.

**Limit.** A timestamp that agrees with the local clock needs no confirmation. A clock that is slow by t lets a replay hide a halt for at most t.

**Cost.** With a wrong clock, `status` takes another block, and a client that reaches at most f validators reports no quorum. If all other
validators are silent, `status` and a refused submission take 3 s longer.

**Tests.** `heights::replayed_states_hide_no_halt`, `heights::slow_validators_do_not_confirm_the_halt_of_a_frozen_one`.
