# Idle connections aborted a validator with 1,024 open files

**Found by** a model that tested reported faults.

**Symptom.** The vote journal panicked with `Too many open files`.

**Cause.** The API took half of the limit, and peer handshakes another 512.

**Fix.** A validator refuses to start below 4,096.

**Cost, and what remains.** The operator must raise a lower hard limit.

**Test.** `limits::a_validator_refuses_a_limit_on_open_files_that_idle_connections_could_exhaust`.
