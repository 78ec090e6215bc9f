# A verifier's first claims spend the bond reserved for its challenge (partly open)

- **Found by:** The tester of the scheduler's fixes, a model.
- **Symptom:** A verifier with 12,000 never posted a bond of 10,100, and the lie became final. Each returning bond went to a first claim on a job without an executor.
- **Cause:** Only leases and confirmations respect the reserve (S8). An attempted fix released the slot of the unfunded challenge, which had stopped a watcher with one thread
  from making further claims.
- **Fix:** That attempt to fix [unfunded-challenge-blocks-other-owner](unfunded-challenge-blocks-other-owner.md) is undone, at the cost of reopening it.
- **Open:** A verifier with more threads than unfunded jobs still makes those claims, as it did before that attempt. With two threads the lie became final.
  No fix was tried; first claims could respect the reserve too.
- **Test:** `a_verifiers_first_claims_leave_it_the_bond_for_a_challenge` passes with one watcher, and is expected to fail with eight.
  The ledger alone cannot show the regression, because the worker sent the release.
