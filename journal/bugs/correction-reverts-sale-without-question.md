# A correction paid a policy's former owner without a question

**Found by** a model that worked a week as a user.

**Symptom.** After a sale, a new reading in the night's own file paid the seller, and made the buyer a debtor.

**Cause.** An unrecovered payment to a beneficiary counted as consent to it.

**Fix.** A correction asks unless its beneficiary was paid or released since the last result that names another.

**Cost.** A correction that changes the beneficiary of an unpaid result now asks too.

**Test.** `a_correction_asks_before_it_pays_a_former_or_an_unconfirmed_beneficiary`.
