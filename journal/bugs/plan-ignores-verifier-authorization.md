# A plan accepted a verifier that had not authorized the submitter

**Found by** the tester of clients, a model.

**Symptom.** `--dry-run` succeeded. The submission paid for its program and data file, and then failed.

**Cause.** Only the ledger checked the consent and the number of verifiers, in the transaction that follows the uploads.

**Fix and cost.** The plan checks both, with one more read.

**Test.** `verifiers::a_plan_is_refused_for_a_verifier_without_consent_and_for_too_many_verifiers` in the client.
