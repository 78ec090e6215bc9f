# A bond takes the reserve for a later lie

**Found by** a model that tested the independent watcher.

**Symptom.** A watcher with 10,102 posts a bond of 10,100. A second lie during that dispute becomes final. With 10,000, extensions correct both for 202.

**Cause.** A single lie was always claimed, and `plan_spending` funded bonds before the reserve, although extensions alone would stop the first lie.

**Fix.** A bond must leave all extensions of one later lie, also if no other job is admitted yet. Otherwise the watcher extends the
first lie's window. It still claims at once before protocol version 5, and if its funds could not stop a second lie anyway.

**Cost.** A watcher whose balance exceeds the bond by less than that reserve pays for extensions, and earns no reward.

**Rejected.** A reserve for more lies. Any number of them can follow, so only a watcher that never posts a bond would cover all.

**Tests.** `a_bond_leaves_the_extensions_of_a_later_lie`, `a_bond_leaves_the_extensions_of_a_job_that_is_not_admitted_yet` and
`every_balance_for_the_extensions_of_two_lies_stops_a_later_one`.
