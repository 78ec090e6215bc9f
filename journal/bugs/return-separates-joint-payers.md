# A return separates the payers of one batch

**Open.** No fix has been tried. It is a regression of 6fc8a9a1.

**Found by** a model that tested payments.

**Symptom.** Under a limit of 600, one batch pays two payers' jobs 100 each, a second pays the second payer's 200, and a third pays 200 of the first payer's 400.
The bank returns the second payer's 100. The third batch's export exits with 1, and should pay 100.

**Cause.** `add_policy_jobs` drops jobs with nothing instructed, so `PolicyPayer::batches` loses the joint batch, and `find_shared_policy` sees separate payers.

**Test.** Expected failure: `the_payers_of_one_batch_share_a_limit_after_a_return`.
