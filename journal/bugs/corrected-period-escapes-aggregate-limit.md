# A corrected period left its payment under the old limit

**Found by** a model that tested payments.

**Symptom.** One period was paid twice its limit, and another's only job got nothing.

**Cause.** A payment's index row never moves, but the key took the correction's policy.

**Fix.** Such a correction is ambiguous until a further one restores the payment's policy and period, or it is held.

**Cost.** The question comes at the export, after the correction's fees are spent.

**Test.** `a_correction_cannot_move_a_paid_job_to_another_period`.
