# A download during an outage read like a lost result

**Found by** the tester of declarations, a model. With 3 of 4 validators down, `result get --no-recompute` said only "served 1 valid shards".

**Cause.** The error recorded whether every holder had replied, but did not print it.

**Fix.** It says that holders were unreachable, and to try again later.

**Test.** `downloads::too_few_shards_are_blamed_on_unreachable_holders_only_if_some_did_not_reply`.
