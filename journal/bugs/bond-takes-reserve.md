# A bond takes the reserve for a later lie (open)

**Found by** a model that tested the independent watcher.

**Symptom.** A watcher with 10,102 posts a bond of 10,100. A second lie during that dispute becomes final. With 10,000, extensions correct both for 202.

**Cause.** A single lie is always claimed, and `plan_spending` funds bonds before the reserve, although extensions alone would stop the first lie.

**Open.** No fix was tried. One would defer a claim that leaves less than the reserve, even with no other job admitted. That watcher would
pay for extensions where it now earns a reward, and must still claim at once before protocol version 5.

**Test.** `a_bond_leaves_the_extensions_of_a_later_lie` is expected to fail.
