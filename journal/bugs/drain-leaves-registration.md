# A drained worker left a pending registration

**Found by** the tester of workers, a model.

**Symptom.** A worker exited with 0 during an outage, was registered afterwards, and was fined.

**Cause.** An outage ended the attempt like a refusal, although the transaction stayed valid.

**Fix.** The worker resubmits the same transaction through the outage, and exits only after it has read its rows. A refusal by more
than f mempools still ends an attempt without a proof.

**Cost.** During an outage a drain waits for the quorum or a second signal.

**Test.** `a_drain_waits_for_the_outcome_of_a_registration`, `drain_does_not_finish_before_the_first_read`.
