# An upgrade left a stale timer, which halted the chain one result retention later

**Found by** a model that tested upgrades and recovery. No release has it.

**Symptom.** A settled job has an open result run (R8) in the block that activates version 5. One `result_retention_blocks` after its first claim,
every validator exits with `storage fault: row ... is missing`, also after each restart.

**Cause.** Saving a job derives its old rows again in order to delete them. The fix of result-expires-before-finality made the height of one timer depend
on the version, and the migration did not move it. So the old timer outlived its job. No upgrade test ran past the retention.

**Fix.** The migration deletes the derived rows of each job in `ResultRuns` under version 4, and writes them under version 5.
Ignoring a timer without a job would hide damage, and the old timer would still end the run early.

**Cost.** The activation block rewrites a few rows per open result run.

**Tests.** `random_upgrades.rs` activates version 5 at a random block, from 3, from 4 and through both. It compares the derived rows after each later block,
and runs until no job state or encoding is left. It also doubles each parameter that a rule change can alter: no derived row depends on one.

**Wrong leads** of that test. Replays stayed open where more than f validators had attested lies, so it excludes those. Under a released version,
a key that changes its role can hold two runs with one task row. Those chains drain too, but the test does not compare their tasks.
