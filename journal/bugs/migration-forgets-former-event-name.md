# The migration forgot former event names, so a retry was paid again

**Found by** a model that tested the operator's tools.

**Symptom.** An event was renamed under release 0.5.0. After the upgrade, a retry under its first name paid 5 of 6 jobs again.

**Cause.** Version 5 stores a former name as a batch count of 0, and the migration deleted that table.

**Fix.** A migration to version 7 keeps those rows as `FormerEventNames`, and clients read them. They hold only the name's hash, so no row of `DeclaredBatches` can be derived.
A chain that release 0.6.0 has migrated has no trace of the names left. The upgrade guide says what its owner must check.

**Test.** `only_the_names_that_every_batch_has_left_stay_former_names`, `an_event_name_that_was_left_before_the_migration_is_refused`.
