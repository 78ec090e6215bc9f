# A failed log write aborted the node

**Found by** the tester of field reports, a model.

**Symptom.** With standard error on a full disk or a closed pipe, a process aborted at its next log line. `gerdt watch` logs just
before a challenge, so it died at the first lie, which became final. Validators log at each epoch boundary, so they died at one height.

**Cause.** `LogWriter` returned the error. The logging library reported it with `eprintln!`, which panicked on the same stream.

**Fix.** Every write to standard error goes through `stderr.rs`, which ignores errors. The consensus crate's panic hook, which also
used `eprintln!`, is gone.

**Cost.** Lines that cannot be written are lost.

**Tests.** `output_faults::a_watcher_challenges_while_its_output_fails` and `a_validator_makes_blocks_while_its_log_blocks_or_fails`.
