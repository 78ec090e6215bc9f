# A validator with a stalled disk reported `voting`

**Found by** the tester of deployments, a model.

**Symptom.** It fell 2,625 blocks behind, and no alert fired until its epoch ended. Release 0.4.0 has it too.

**Cause.** The stall monitor noticed only lost connections and peers in a later epoch. A blocked engine learns of no final block.

**Fix.** The monitor verifies the certificates in the replies that it already requested. If they finalize over 16 views beyond the stall's start,
`gerdt_validator_voting` is 0. The validator serves as before.

**Cost.** A few signature checks a second during a stall. The new variant `VotingState::Stalled`.

**Remainders.** [A slow disk](slow-disk-reports-voting.md), and [a stall that halts the chain](halt-hides-stalled-disk.md).

**Test.** `a_validator_with_a_stalled_disk_reports_that_it_does_not_vote`.
