# One overpayment counted in several statements

**Found by** a model that worked a week as a user.

**Symptom.** The statements of an event had 300.00 recoverable for a debt of 150.00.

**Cause.** Every row of a former beneficiary showed the key's whole amount.

**Fix.** Each part of the amount is in exactly one row of the event.

**Test.** `the_statements_of_an_event_list_each_overpayment_once`.
