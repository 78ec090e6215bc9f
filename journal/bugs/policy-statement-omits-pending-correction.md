# A statement showed a debt that was neither paid, due nor pending

**Found by** a model that tested payments.

**Symptom.** 900.00 was owed, and every other total was 0.

**Cause.** A superseded job relied on its correction's row to be pending, which had another beneficiary.

**Fix.** It is pending itself until its correction has a result.

**Test.** `a_job_is_pending_until_its_correction_for_another_beneficiary_has_a_result`.
