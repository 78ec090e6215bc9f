# Idle requests from a watcher's address let a lie become final

**Found by** a model that reproduced the limits in the documents.

**Symptom.** A keyless client on the address of `gerdt watch` kept 4,160 long polls open to each validator. Every read of the watcher got
HTTP 429, and a false payout became final 13 blocks after its claim.

**Cause.** At an address's limit of 4,096 requests the newest was refused, and a request can idle for 30 s.

**Fix.** The newest request evicts the oldest, as connections already did. Answering only long polls early would have left unfinished
bodies, mailbox polls and storage requests as ways to hold the limit. The evicted request gets its 429 a second later. Without that delay,
a pipelined request on its connection evicts the next one at once, and so on around all 4,096.

The same sender could hold the memory for large bodies, and a worker sends its challenges in one body. After a 503 the client now resends
in parts of 40 KiB, which need none of that memory.

**What remains.** Requests have no key, so senders on one address share its queue positions in order of arrival. A flood that costs the
validator work still slows its neighbours.

**Cost.** A mutex and a map entry per request. A submission that gets 429 may have been admitted.

**Tests.** `back_pressure::requests_that_fill_the_limit_of_an_address_do_not_exclude_a_new_one` and
`writes::a_validator_without_memory_for_large_bodies_receives_small_ones`. The unit test of the limit asserted the refusal of the newest request, and now asserts the eviction of the oldest.
