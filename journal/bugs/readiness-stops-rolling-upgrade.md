# `/readyz` stopped a rolling upgrade at its first validator

**Found by** a model that tested the operator's tools, as a lead.

**Symptom.** An upgraded validator was not ready until the migration had ended, which starts only after 2f+1 restarts.

**Cause.** Readiness required that the validator admits transactions.

**Fix.** A validator that votes is ready before the migration too.

**Cost.** A load balancer sends it requests that it answers with 503. Clients then ask another validator.

**Test.** `a_validator_that_votes_is_ready_before_the_migration`.
