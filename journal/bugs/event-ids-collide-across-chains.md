# Event ids were equal on different chains

**Found by** a model that tested the clients.

**Symptom.** A receiver that had seen a test network dropped the settlement of a new chain's first batch.

**Cause.** An id had only the batch's number, and a webhook is deduplicated by its id alone.

**Fix.** A new event's id ends with a hash of its chain and owner. Logged events keep their ids and are not logged again.
At first a lost log of 0.6.0 was rebuilt with new ids, so a receiver handled every past night again; a model that tested upgrades found that. Batches that 0.6.0 could read now keep its ids.

**Test.** `ids_differ_between_chains_and_those_of_an_earlier_release_stay` and `a_chain_of_release_0_6_0_continues_and_repeats_its_payment_files`.
