# With a slow clock, the monitor raised no alert for a halted chain

**Found by** the tester of the operator's tools, a model. With a clock an hour slow, `gerdt_quorum` was still 1 after 70 s without a block.

The monitor calls `fetch_status`, so the cause, fix, cost and tests are those of [slow-clock-hides-lost-quorum](slow-clock-hides-lost-quorum.md).
