# A credit of 50.00 that named two payments released 900.00

**Found by** a model that tested the clients.

**Symptom.** Two returns without booked amounts in one entry were both taken as full.

**Cause.** The entry's amount counted only if it had one transaction.

**Fix.** The payments of a collective booking must not exceed its amount, and must equal it if none states its own.

**Test.** `a_collective_booking_counts_only_with_the_total_of_its_payments`.
