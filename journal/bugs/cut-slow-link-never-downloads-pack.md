# A pack never arrives over a slow link that keeps breaking

**Found by** a model that tested outages.

**Symptom.** At 300 kbit/s, with a cut of 3 s after each 25 s, `settle --min-executions` downloaded the same pack of 1 MiB without end.

**Cause.** Its two shards share the link for 28 s. A cut loses both, and the repetition starts from nothing.

**Open, and not attempted.** Fetching one shard at a time and keeping it would only halve the threshold. Resuming needs requests for a part of a shard, which validators do not serve.

**Test.** `a_pack_arrives_over_a_slow_link_that_is_cut_every_25_seconds` is expected to fail.
