# `validator-set approve` counted holders of the same shard

**Found by** the tester of operators' tools, a model.

**Symptom.** Results were stored on seven validators, two were added, and the set shrank to holders 0, 1, 7 and 8. Those had two distinct
shards of the required three, so every result was lost without a fault.

**Cause.** The command and the ledger's tally counted holders. That equals counting shards only if the encoding has one per holder.

**Fix.** `can_survive_faults` counts the distinct shards after the worst f failures. The command and the
[handover](results-stored-after-approval-are-lost.md) apply it to the size of every set since the oldest encoding, and from protocol
version 5 the tally applies it to each encoding. They use the sets' sizes instead of the encodings' own counts, which an executor chooses
and could use to block a change.

**Cost.** An encoding for another set size can need more than 2f+1 acknowledgements, and a large change may have to be split.

**Tests.** `holders_of_the_same_shard_count_once`, `a_handover_counts_the_shards_of_an_earlier_set`,
`a_quorum_stores_an_encoding_only_if_f_of_its_members_may_fail`, `can_survive_faults_agrees_with_every_choice_of_failures`.
