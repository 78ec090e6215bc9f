# Acknowledgements of wiped validators made a result stored with too few shards

**Found by** the tester of shards, a model. Release 0.4.0 has it too.

**Symptom.** Two of four validators lacked disk space, the other two acknowledged their shards, and the executor crashed. Those two were
wiped in turn, and each reported `results: complete` first. The executor returned with a route to a third validator only. The job showed
`stored` with one shard of the two required, and `result get --no-recompute` failed.

**Cause.** The repair skipped a pending encoding even if the validator had acknowledged it, and nothing withdraws an acknowledgement.
A validator that has lost the chunks of a pending data file also reports `complete`, although it does copy them.

**Failed attempt** (926d98b, undone). An acknowledged shard or chunk counted as missing and was rebuilt at once. A shard counted as lost after
five upload periods, so that an abandoned upload could not keep a validator incomplete, and the bug returned after that time.
The tester of repairs, a model, found three regressions. The first is worse than the bug, because it endangers stored results.

| Regression | Effect | Untried remedy |
|---|---|---|
| pending-delays-stored-repair | With one validator paused and 40 pending results, 0 of 10 stored shards were rebuilt in 150 s, instead of all in 7 s | Rebuild stored encodings first, and skip pending ones with fewer than f+1 other holders |
| complete-while-rebuildable | A disk that was full until the timeout made rebuildable shards `lost`, and the status `complete` | Expire a shard only after a failed download |
| abandoned-upload-blocks-change | An abandoned data file made `validator-set approve` refuse a safe change | Leave pending uploads out of the flags that `approve` reads |

**Fix.** The validator [withdraws the acknowledgement](../true-storage-count.md) on the ledger.

**Test.** `acknowledgements_of_lost_shards_do_not_make_an_encoding_stored`.
