# `gerdt watch` took the reply of its only URL for a quorum

**Found by** a model that tested the workers.

**Symptom.** With one censoring validator as its `validator_urls`, it showed a job as covered, and the lie became final.

**Cause.** The [queue of challenges](../challenge-queue.md) sent only to the configured URLs, and derived f from their number. A verifier's watcher has the same queue.

**Fix.** The quorum is that of the validator set. With fewer URLs than validators, challenges also go to each `rpc_url`. The two lists are counted apart, because a validator can be in both.

**Cost.** A validator with an alias gets each challenge twice. A list that is as long as the set is taken to name each validator once.

**Test.** `a_client_with_few_urls_needs_the_quorum_of_the_whole_set`.
