# A booking without a date vanished behind the declaration `unpaid`

**Found by** a model that reviewed the documented limits.

**Symptom.** The payment stayed payable again, and the import exited with 0.

**Cause.** A declaration overrides undated bookings, or it could never close a conflict with one.

**Fix.** The import that first records such a booking lists it, and asks for its date. With that it is a conflict.
At first a declaration that a later one had replaced counted too, which a model that tested the fix found.

**Test.** `a_new_booking_without_a_date_is_listed_if_a_declaration_overrides_it`.
