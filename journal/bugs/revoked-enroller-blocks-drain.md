# An executor never ended its drain after its enroller was revoked

**Found by** a model that tested disputes.

**Symptom.** An idle executor logged `cannot register; retrying` until it was killed, and kept its slots.

**Cause.** A drain is a registration, which needed the authority that the key had lost.

**Fix.** Under protocol 7 a registered worker that has slots can give them up without authority. That is free and valid once, so the key can cost its account nothing.

**Test.** `a_worker_without_authority_can_only_drain_and_costs_its_account_nothing`, `an_executor_never_enrols_a_revoked_key_and_drains_without_its_enroller`.
