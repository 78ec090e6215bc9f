# The release of a hold reports the payment of an ambiguous job

**Open.** No fix has been tried. For an unpaid job, it is older than 6fc8a9a1.

**Found by** a model that tested payments.

**Symptom.** A job that another payer's payment cuts is held, and released by id. The release prints "the next run pays 50.00" and no warning. The next export exits with 1 and pays nothing.

**Cause** (inferred, not traced). The report uses the history that was read while the job was held. Its policy was not in `list_exhausted_policies` then, so `policy_payers` is empty.

**Test.** Expected failure: `the_release_of_a_hold_reports_no_payment_of_an_ambiguous_job`.
