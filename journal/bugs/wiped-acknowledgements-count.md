# Acknowledgements of wiped validators made a result stored with too few shards

**Found by** the tester of shards, a model. Release 0.4.0 has it too.

**Symptom.** Two of four validators lacked disk space, the other two acknowledged their shards, and the executor crashed. Those two were
wiped in turn, and each reported `results: complete` first. The executor returned with a route to a third validator only. The job showed
`stored` with one shard of the two required, and `result get --no-recompute` failed.

**Cause.** The repair skipped a pending encoding even if the validator had acknowledged it, and nothing withdraws an acknowledgement.

**Test.** `acknowledgements_of_lost_shards_do_not_make_an_encoding_stored`, an expected failure.
