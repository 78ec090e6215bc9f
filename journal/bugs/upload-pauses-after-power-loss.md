# A dataset's upload pauses for a minute after a power loss

- **Found by** a model that cut the power of 100 validators during an upload. It saw no progress for 41 s.
- **Symptom.** With ten validators that were killed, and lost their last 250 ms of shards, the client sent nothing for 46 s.
- **Cause.** A holder confirms a shard before it syncs it. After 2f+1 confirmations the client waited `base_lease_blocks`, which is 60 s, before it offered the pack again.
- **Fix.** That delay starts at 24 blocks and doubles. An offer transfers only what a holder lacks.
- **Cost.** While the ledger is over 24 blocks behind the uploads, the client encodes a pack again and offers it. A worker keeps the longer delay: nobody waits for its result, and its deadline is three times as long.
- **Test.** `an_upload_continues_before_its_dispersal_and_soon_repeats_confirmed_shards_that_are_lost`.

In the same run, the restarted censors reported `repairing` with nothing missing. That is right, and was reproduced with three censors of ten. A validator that starts beside pending
uploads must withdraw once (R13), and the benchmark's censor discards every transaction, its own included.
