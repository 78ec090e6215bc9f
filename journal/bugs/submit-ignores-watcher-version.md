# A submission counted watchers that could not run its machine version

**Found by** the tester of operators' tools, a model.

**Symptom.** A batch of machine version 2 was accepted for a verifier with watchers of release 0.3.0, and settled unverified.

**Cause.** A worker's machine version was only in a row that clients did not read.

**Fix.** Clients read that row, so this also works under protocol version 4. The plan counts only fit workers in both pools, a submission
names both versions, and so does `job show`.

**Cost.** Two more reads per submission, and one row per executor for its plan.

**Test.** `verifiers::workers_of_an_earlier_machine_version_count_only_for_the_programs_that_they_run` in the client.
