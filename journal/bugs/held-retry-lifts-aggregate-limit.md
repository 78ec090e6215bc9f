# A held retry lifted the aggregate limit of its original

**Found by** a model that tested payments.

**Symptom.** 900.00 was paid under a limit of 100.00.

**Cause.** All jobs of a key had the policy of the last one.

**Fix.** A job has its own row's policy, and inherits one only from an earlier batch.

**Test.** `a_held_retry_does_not_lift_the_limit_of_its_original`.
