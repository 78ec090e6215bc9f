# A connection reset at a validator change halted the chain

**Found by** the tester of consensus, a model.

**Symptom.** Only the removed validator had the certificate of the epoch's last block. The others stayed in the old epoch until a restart.

**Cause.** A voting validator learned of an epoch's end only from a vote of a later epoch, and a removed validator never votes again.

**Fix.** A validator that executes no block for the block interval plus 1 s sends a survey request to its peers. Their replies bring the set
change and the epoch's end, whoever holds the certificate. The messages are those of 0.3.0.

**Cost.** During a halt, one request and reply per pair every 1.4 s.

**Test.** `a_certificate_that_only_a_removed_validator_holds_ends_the_epoch`.
