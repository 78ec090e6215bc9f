# One `min_bond` funded the credentials of many accounts

**Found by** the tester of credentials, a model. No release has it.

**Symptom.** One bond moved through 40 accounts, which all kept their groups. The connection limit then closed 43 of a funded account's 240 long polls.

**Cause.** Eligibility was checked only at the start of a request, and a connection kept its group until the next one. So did that of a revoked worker key.

**Fix.** Once per block interval, the listener rechecks the credentials of open connections. At both connection limits, an ineligible one then counts as absent.
A request in progress keeps its group's turns.

**Cost.** Up to three row reads per connected key and block interval.

**Test.** `an_account_that_has_moved_its_bond_loses_its_group`.
