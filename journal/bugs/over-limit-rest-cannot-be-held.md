# The unpaid rest of a job could not be held

**Found by** a model that followed earlier testers' leads.

**Symptom.** The hold of a job that its limit had cut failed, and a later rejection made its rest payable.

**Cause.** The hold refused the state `exported`, which can have a rest.

**Fix.** It succeeds while the balance has a shortfall, and warns that a run has the other part.

**Test.** `the_rest_of_a_job_that_its_limit_has_cut_can_be_held`.
