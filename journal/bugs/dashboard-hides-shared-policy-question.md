# An open dashboard showed an ambiguous job as over its limit

**Found by** a model that tested payments and clients.

**Symptom.** A batch that had been requested before its jobs settled was green, while its export stopped at a question about a shared policy.

**Cause.** The dashboard had its own update of a cached history, which omitted the reads that depend on the payouts.

**Fix.** That copy is deleted. The dashboard calls the client's update, and skips it only while no batch of the owner gets jobs, ends or is aborted, and no payment exceeds a limit. A model that tested the fix found an excess that outlasted another event's correction.

**Cost.** While a batch runs, each refresh also reads its event's other batches and its runs.

**Test.** `a_question_about_a_policy_that_arises_after_the_first_request_is_shown` and the two named `a_recoverable_excess_follows_...`.
