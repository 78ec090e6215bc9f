# A later status that said paid made a reinstated payment a conflict

**Found by** a model that tested payments and clients.

**Symptom.** After the declaration `reinstated`, the bank's final `ACSC` blocked the batch.

**Cause.** The date of a status report counted as that of a booking.

**Fix.** Only bookings override every declaration. A later status contradicts those that it disagrees with: a rejection one that something is paid, and a confirmation one that something is not.

**Test.** `a_later_status_contradicts_only_a_declaration_that_something_is_unpaid`.
