# A repayment voids the confirmation of a shared limit

**Open.** No fix has been tried. It is a regression of 6fc8a9a1.

**Found by** a model that tested payments.

**Symptom.** Under a limit of 600, one payer pays 400. Another's 300 is confirmed with `--all-shared`, and paid 200. The bank returns the 400, and a run repays it.
The confirmed job is `ambiguous` again: the repetition of its run exits with 3, and a new run with 1.

**Cause.** `find_shared_policy` compares the confirmation with the other payer's first payment that still stands. `add_policy_jobs` drops returned payments, so the repayment looks like a new payer's.

**Test.** Expected failure: `a_confirmation_stays_valid_after_the_repayment_of_another_payer`.
