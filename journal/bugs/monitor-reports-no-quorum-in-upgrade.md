# The monitor reported no quorum during a migration

**Found by** a model that tested the operator's tools.

**Symptom.** `gerdt_quorum` was 0 while blocks became final, which fires a critical alert.

**Cause.** A failed read of the batches discarded the status.

**Fix.** The quorum and lane gauges come from the status alone. `gerdt_batches_current` and its alert report the failed read, which would otherwise be silent now.

**Test.** `metrics_show_the_quorum_of_a_chain_that_is_migrating`.
