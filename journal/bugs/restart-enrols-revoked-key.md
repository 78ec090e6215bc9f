# A restart enrolled a revoked worker key again

**Found by** a model that tested the operator's tools.

**Symptom.** After `revoke-worker`, the executor restarted and enrolled the same key. A copy of that key then lost 10,400.00 in bonds.

**Cause.** A revocation leaves no row, so the executor could not tell its key from a new one.

**Fix.** An executor enrols only a key that it has just generated. It renames a stored key that is proven not to be authorized, and generates another. That also retires the keys of a revoked enroller, which were in the same directory.
A tombstone on the ledger would have needed a row per revoked key for good, and would not have covered those.

**Cost.** A key that was copied into place before the first start is replaced, unless an admin has authorized it.

**Test.** `an_executor_never_enrols_a_revoked_key_and_drains_without_its_enroller`.
