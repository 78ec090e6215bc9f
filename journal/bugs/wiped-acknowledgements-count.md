# Acknowledgements of wiped validators made a result stored with too few shards

**Found by** the tester of shards, a model. Release 0.4.0 has it too.

**Symptom.** Two of four validators lacked disk space, the other two acknowledged their shards, and the executor crashed. Those two were
wiped in turn, and each reported `results: complete` first. The executor returned with a route to a third validator only. The job showed
`stored` with one shard of the two required, and `result get --no-recompute` failed.

**Cause.** The repair skipped a pending encoding even if the validator had acknowledged it, and nothing withdraws an acknowledgement.

**Fix.** A shard that a validator has acknowledged and lacks counts as missing, and is rebuilt at once. A failed download is repeated when
another holder acknowledges or the encoding is stored, and otherwise after 5 minutes, or 16 s while a holder does not reply. An uploader may
never complete its encoding, so after five upload periods the shard counts as lost, and only the 5 minutes apply.

Data files had the same untrue report, although their chunks were copied. The chunks of a pending file that the validator has acknowledged
now count as missing until it has them, or until the file is abandoned after 16,384 blocks.

**Cost.** A wiped validator can report `repairing` for 15 minutes longer, counted from its latest start. For a data file of which no other
validator has a copy, that lasts until the file is abandoned.

**Still open** (`wiped-acknowledgements-count`). After the timeout the status is `complete` with `1 lost`, and the acknowledgement still
counts. A full fix withdraws it on the ledger, which was not attempted.

**Rejected.** Reporting `repairing` until the encoding is deleted. An uploader that sends one shard could then keep a wiped validator
incomplete for the whole retention period.

**Test.** `an_acknowledged_shard_is_missing_while_its_encoding_is_pending`, `an_acknowledged_shard_is_rebuilt_while_its_encoding_is_pending`,
`an_acknowledged_chunk_is_missing_while_its_data_file_is_pending` and `an_encoding_that_stays_pending_does_not_keep_the_repair_incomplete`.
`acknowledgements_of_lost_shards_do_not_make_an_encoding_stored` is the expected failure.
