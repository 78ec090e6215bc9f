# The changelog had no step for the commands of 0.4.0 that stop working at the activation

**Found by** a model that tested upgrades and recovery.

**Symptom.** Under version 5, `account statement` of 0.4.0 fails, and so do its `job show` and `evidence export` after a dispute on machine version 3.
Its `validator-set approve --allow-data-loss` succeeds but records no waiver.

**Cause.** That release checks the version itself, cannot decode the new terminal state, and has no handover.

**Fix.** An upgrade step, and a row in docs/guides/upgrades.md. The released binary cannot change, so there is no new test.
