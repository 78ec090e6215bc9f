# One credential on many addresses filled the queue of downloads

**Found by** the tester of queues, a model, as the remainder of [another bug](many-addresses-fill-download-queue.md).

**Symptom.** With one account's credential on 2,000 addresses, no worker could load a data file.

**Cause.** Only the downloads without a credential were bounded across addresses.

**Fix.** Each account has 32 positions too.

**Cost.** One map lookup per download.

**Test.** `a_download_does_not_wait_for_one_account_on_many_addresses`.
