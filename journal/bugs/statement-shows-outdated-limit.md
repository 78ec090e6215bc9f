# A former owner's statement showed a policy paid beyond its limit

**Found by** a model that worked a week as a user.

**Symptom.** It printed `850.00 of 500.00 instructed` after a raise to 900.00.

**Cause.** The limit came only from the beneficiary's rows, and the total from all runs.

**Fix.** The limit is that of the policy's newest row, whatever its beneficiary. An inherited policy is listed too.

**Test.** `a_statement_has_the_newest_limit_whichever_beneficiary_that_row_names`.
