# An executor with `owners` took no work before version 4

**Found by** the tester of operator tools, a model.

**Symptom.** It never registered, and logged nothing.

**Cause.** Validators of release 0.3.0 cannot decode `RegisterExecutor`, so the write waited for its expiry.

**Fix.** Before version 4 the executor registers without `owners`, and renews at the activation. The client ends any write of an
inactive version at its first resend, naming the version.

**Cost.** One read per registration. Until the activation the executor serves every owner.

**Test.** `an_executor_with_owners_registers_under_protocol_version_3`,
`an_action_that_no_validator_answers_names_its_inactive_protocol_version`.
