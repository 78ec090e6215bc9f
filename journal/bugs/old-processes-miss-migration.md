# Some processes of release 0.5.0 do not notice the migration

**Found by** a model that tested the upgrade.

**Symptom.** A worker with a new or drained key waits for its registration without a message. `payment hold` says that the batch has no such job. The guide promised `upgrade gerdt` for both.

**Cause.** A released binary notices only a row that it cannot decode. These two prove the absence of a row: that of the worker, and that of the job's old name key.

**Not fixable.** The binaries are released. The ledger would need an undecodable row for every possible key and job name. Neither process changes anything or loses a bond. The guide now states both.
