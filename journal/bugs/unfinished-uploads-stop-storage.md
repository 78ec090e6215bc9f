# Unfinished uploads stopped result storage

**Found by** a model that tested the clients and the operator's tools.

**Symptom.** While keyless uploads stayed unfinished, no result was stored.

**Cause.** As in [one-address-holds-request-budget](one-address-holds-request-budget.md).

**Fix.** The same.

**Cost, and what remains.** Complete uploads with a future `min_height` hold memory for 8 s. An upload evicts nothing if every other address holds less than its size.

**Test.** `back_pressure::unfinished_bodies_of_one_address_leave_memory_for_another`.
