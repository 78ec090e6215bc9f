# An insurer's overpayment was credited to another payer

**Found by** a model that tested payments.

**Symptom.** A correction without the column `payer` made 800.00 recoverable for the owner, who had paid nothing.

**Cause.** The amount was shown in the newest result's row, and summed under that row's payer.

**Fix.** It is divided among the payments that make it up, and listed under their payers. `payment recoverable` has a column `payer`.

**Test.** `an_overpayment_is_credited_to_the_payer_that_has_made_it`.
