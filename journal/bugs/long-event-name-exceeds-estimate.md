# The required balance omitted the bytes of an event's name

**Found by** the tester of clients' requests, a model.

**Symptom.** With a `min_fee_per_kib` of 1.00, a 128-byte `--event` and exactly the stated balance, a submission escrowed the limits and then lacked the fees of its jobs.

**Cause.** The estimate assumed that every transaction pays for one KiB, but the fee is proportional to its bytes. It also omitted the declared rates.

**Fix.** It counts the encoded declaration and rates.

**Cost.** None.

**Test.** `the_required_balance_covers_the_bytes_of_an_event_name_and_of_rates`.
