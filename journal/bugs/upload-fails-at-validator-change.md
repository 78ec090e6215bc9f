# An upload failed when the number of validators changed

**Found by** two models, one of which tested the core.

**How it showed.** One to three uploads at each change ended with `shard_count is 4, expected 5 to 5`.

**Cause.** Mempools refuse on the executed state. The client encodes again only if the certified state shows the change, and read that at once.

**Fix.** That refusal waits for certification, as a duplicate's does. Waiting after every refusal would delay each ordinary error by eight blocks.

**Test.** `a_refused_shard_count_is_reported_only_once_the_validator_change_can_be_read`.
