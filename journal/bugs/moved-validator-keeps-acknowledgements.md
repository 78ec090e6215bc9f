# A validator that moved behind the same `rpc_url` kept its pending acknowledgements

**Found by** a model that reviewed the fix for [approve-counts-moved-validator](approve-counts-moved-validator.md).

**Symptom.** A result became stored with the acknowledgement of a machine that had left, and so with one holder too few.

**Cause.** The list of holders has only operator keys and `rpc_url`s, so a new `peer_address` did not change it.

**Fix.** From protocol version 5, a switch drops the pending acknowledgements of every validator that the handover counts as moved.

**Cost.** A validator that kept its disk acknowledges those shards again.

**Test.** `a_validator_with_another_peer_address_loses_its_pending_acknowledgement`.
