# Many addresses fill the queue of downloads

**Found by** the tester of downloads, a model, as the remainder of [another bug](download-queue-stops-data-jobs.md).

**Symptom.** With 4,000 downloads from 2,000 addresses, no worker could load a data file.

**Cause.** Each address has two positions in the queue, and addresses cost nothing.

**Fix.** All downloads without a credential share 32 positions, so a worker's waits for at most those and the other accounts'.

**Final fix.** [Established connections](../authenticated-connections.md) replaced this mechanism. `result get`, shard repair and the replication of data files now send a credential, and each account has two positions.
An anonymous download still waits for every address.

**Cost.** Beside many workers' downloads, those without a credential get a smaller share.

**Tests.** `a_download_with_a_credential_does_not_wait_for_many_addresses`; `the_download_of_an_owner_does_not_wait_for_many_addresses`.
