# A correction and its retry both paid a changed beneficiary

**Found by** a model that tested payments.

**Symptom.** Both exports asked, both got the advised answer, and both paid.

**Cause.** A release put its job on top of any copy, even one that was paid later.

**Fix.** A job is extra only if a copy had paid the same beneficiary at the time of its release.

**Cost.** A release of 0.6.0 that preceded the other payment no longer pays on top.

**Test.** `a_released_correction_and_its_released_retry_pay_once`.
