# A charge in a collective return disabled the check of its total

**Found by** a model that tested the fixes of bank replies and of the dashboard, before their release.

**Symptom.** A credit of 50.00 with a charge of 5.00 released 900.00. A batch with a separate list of its payments counted twice.

**Cause.** The check skipped a booking with both directions, and added a batch to its own transactions.

**Fix.** Transactions in the other direction are netted, and such a list belongs to its batch.

**Test.** `a_collective_booking_is_net_of_its_charges_and_counts_its_batch_once`.
