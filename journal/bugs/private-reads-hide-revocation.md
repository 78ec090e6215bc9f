# Without public reads, a revoked `gerdt watch` never exited

**Found by** a model that tested the core.

**How it showed.** It reported an outage for ever, so its supervisor saw a running watcher that protected nothing.

**Cause.** Only a verified read showed a revocation, and the validators refuse a revoked key's reads.

**Fix.** After a failed read it asks every validator, and exits if a quorum, or each of its fewer URLs, refuses the key as unauthorized. With f+1, validators that lag could stop a new key. Executors and `settle` still treat that refusal as an outage.

**Test.** `a_watcher_stops_when_a_quorum_refuses_the_reads_of_its_revoked_key`.
