# With short leases, an upload on the documented link counted as stalled

**Found by** a model that tested outages.

**Symptom.** With a devnet's rules, an upload of 1 MiB at 300 kbit/s failed after 82 s with `the validators have stopped storing the data`.

**Cause.** The timeout followed `base_lease_blocks` down to 60 s, but the first shard's time depends only on the link. The budget's test assumed the production value.

**Fix.** The timeout is at least 240 s, and that test uses the same constant.

**Cost.** On such a chain a real stall is reported up to three minutes later.

**Test.** `a_dataset_upload_ends_on_the_documented_link`.
