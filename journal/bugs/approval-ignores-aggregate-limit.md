# An approval ignored that a booking had exhausted the aggregate limit

**Found by** a model that tested payments.

**Symptom.** 200.00 was approved under a limit of 100.00.

**Cause.** The approver read the policies' totals only as of the run's planning.

**Fix.** It also compares today's totals with the run's limits, or with a higher one of a later run.

**Limit.** Without approvals, a late booking can still take a policy beyond its limit. `policy show` then has more instructed than the limit.

**Test.** `an_approval_fails_once_a_booking_has_exhausted_the_limit_and_not_after_a_raise`.
