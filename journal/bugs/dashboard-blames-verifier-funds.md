# The dashboard said "blocked" for funds that a confirmation does not need

**Found by** the tester of clients' requests, a model.

**Symptom.** A batch was "blocked" by the funds of its verifier, and then settled as payable.

**Cause.** `fetch_shortages` ignored liens (S8).

**Fix.** The funds block a batch only before protocol version 5, with a debt, or for a disputed job. Otherwise they are a warning.

**Cost.** Two reads for each verifier that lacks a bond.

**Test.** `missing_funds_block_a_batch`, which had expected the wrong blocker.
