# Results that were stored between an approval and its epoch boundary were lost

**Found by** the tester of known limits, a model. The documents admitted the gap.

**Symptom.** Seven validators approved the removal of three. Two that stayed were down while a batch was stored. After the switch, the
four members held two of the three required shards of each result.

**Cause.** The only check ran in `validator-set approve`, up to 67 minutes before the switch. The ledger counted acknowledgements of
validators that were about to leave. At the switch it also applied the smaller set's quorum to acknowledgements of one shard each.

**Fix.** The handover (R11, protocol version 5). The ledger writes the row that the epoch's last header reads only once enough remaining
validators have confirmed everything stored, so consensus is unchanged. A change of the number of holders restarts the pending tallies.

Rejected designs:

- Always requiring the remaining validators' acknowledgements after an approval. With four validators, one crash would stop all uploads
  for up to an epoch.
- Only voiding the confirmations. A quorum's first acknowledgements often include a leaving validator, so under load no change would
  complete. Hence the closing period, which applies the strict rule for 256 blocks.
- Asking former validators for shards. Nothing obliges them to keep running, and a replacement on the same addresses stops its predecessor.
- An irrevocable approval. A remaining validator that died before its confirmation would block every later change.

**Cost.** Two actions and four tables. A change waits by whole epochs while remaining validators are down or repairing, and such a
closing period delays uploads. Chains below version 5 still have only the command's check.

**Tests.** `ledger/src/tests/validators/handover.rs`, and `results_survive_the_removal_of_most_of_their_holders` on real processes.
