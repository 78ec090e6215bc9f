# A restart of the monitor cleared `GerdtUnverifiedJob`

**Found by** a model that tested the operator's tools.

**How it showed.** A batch settled unverified after `verification_blocks`. A restarted monitor had no gauges for it.

**Cause.** The monitor kept a settled batch by its last settlement, but selected it by its creation.

**Fix.** It also selects each batch that still has a claim, which the ledger keeps for `retention_blocks` after the settlement. A longer period since
the creation would not do, because a batch can wait for any time.

**Cost.** One read for each old batch at the start.

**Test.** `a_new_monitor_covers_an_old_batch_until_retention_after_its_settlement`.
