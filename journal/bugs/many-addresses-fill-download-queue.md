# Many addresses fill the queue of downloads

**Partly open. Found by** the tester of downloads, a model, as the remainder of [another bug](download-queue-stops-data-jobs.md).

**Symptom.** With 4,000 downloads from 2,000 addresses, no worker could load a data file.

**Cause.** Each address has two positions in the queue, and addresses cost nothing.

**Fix.** All downloads without a credential share 32 positions, so a worker's waits for at most those and the other accounts'.

**Open.** `result get`, shard repair and the replication of data files send no credential, and still wait for every address. Each funded account adds 32 positions.

**Cost.** Beside many workers' downloads, those without a credential get a smaller share.

**Tests.** `a_download_with_a_credential_does_not_wait_for_many_addresses`; `a_download_without_a_credential_does_not_wait_for_many_addresses`, expected to fail.
