# An abort made a debt of the first beneficiary, if a limit had cut the added one's correction

**Found by** a model that tested [the fix for a correction to zero](zero-correction-forgets-added-beneficiary.md).

**Symptom.** After the abort of the batch that had added a beneficiary, the first one's right payment was recoverable.

**Cause.** A correction's first payment records that its beneficiary was an added one. The earlier fix covered a correction without a payment only if its payout was zero.

**Fix.** It also covers one that a run has applied without paying it.

**Test.** `an_added_beneficiary_whose_correction_a_limit_cuts_stays_one_after_an_abort`.
