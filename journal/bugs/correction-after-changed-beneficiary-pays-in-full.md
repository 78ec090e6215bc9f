# A correction after a changed beneficiary paid in full again

**Found by** a model that tested payments.

**Symptom.** 250.00 was paid for 150.00, and nothing was recoverable.

**Cause.** A payment with `is_additional` was excluded from every sum.

**Fix.** Every instruction counts in its beneficiary's balance.

**Test.** `a_correction_after_a_changed_beneficiary_pays_only_the_difference`.
