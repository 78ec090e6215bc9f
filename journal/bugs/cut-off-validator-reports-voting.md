# A validator without peer connections reported `voting`

**Found by** the tester of the operator's tools, a model.

**Symptom.** It was 600 blocks behind, and no alert fired.

**Cause.** The state was set when the engine started, and never revised.

**Fix.** A validator that executes no block and is connected to less than a quorum reports that, and `gerdt_validator_voting` is 0. It still
serves its last certified state.

**Cost.** When the chain loses its quorum, the alert also fires for the remaining validators.

**Test.** `a_disconnected_validator_reports_that_and_keeps_serving`.
