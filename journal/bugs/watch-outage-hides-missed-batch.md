# A batch that settled within an outage of `gerdt watch` was never reported

**Found by** a model that tested the operator's tools.

**How it showed.** Four jobs were submitted and settled while the watcher was down. After its restart it showed `missed 0`.

**Cause.** A settled batch was selected only if it had a saved trace. So a restart also cleared `contradicted`.

**Fix.** The watcher saves the first unread batch number, its unfinished batches and its contradicted ones, and selects those after a restart.

**Cost.** One small synced file in `data_dir`. A restart reads every job of the outage; jobs whose windows close are read beside them.
`GerdtWatchContradicted` fires until the batch's file of verdicts is deleted and the watcher restarts.

**Test.** `a_batch_that_settles_within_an_outage_is_missed_once`, `a_contradicted_batch_is_reported_until_its_verdicts_are_deleted`.
