# With a slow clock, a halted chain was shown as finalizing

**Found by** the tester of the API, a model. With a clock five minutes slow, `status` showed a quorum and an age of 0 s, 30 s after a halt.

**Cause.** The client waited for a new block only if the last one looked old, and a timestamp in the future had age 0. The same test decided
whether a reply was compared with other validators'.

**Fix.** `fetch_status` always waits for a new block, and compares heights with other validators if none comes or the clocks disagree. A
timestamp in the future counts as stale. That alone would not do: the halted chain looks fresh again when the slow clock reaches its last timestamp.

**Cost.** `status`, and each command that warns without a quorum, takes up to one block interval longer, and two with a wrong clock.

**Tests.** `heights::status_follows_the_height_whatever_the_local_clock_says`, `heights::first_read_with_a_slow_clock_bypasses_a_frozen_primary_validator`.
