# The virtual catastrophe had almost no disputes

**Found by** a model that reviewed the tests of release 0.6.0.

**Symptom.** Since convicted keys are excluded, the night of 20-minute jobs had 80 disputes instead of 1,575. The model checker had no exclusion at all.

**Cause.** Its liars kept their keys, and nothing asserted the load. The model's `base_lease_blocks` is 0, so its exclusions lasted no block.

**Fix.** The liars move to a new account after each conviction, and the test demands over 1,000 disputes. It has 1,301, and 1,565 with a lost region, at 1.031 and 1.034 of the floor.
`model/exclusions.rs` searches one key's claims, lies and restarts on five jobs, and finds each of four planted faults within 9 actions.

**Tests.** `catastrophe_settles_near_its_floor`, `each_planted_fault_of_an_exclusion_violates_l5`.
