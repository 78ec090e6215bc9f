# A watcher combined new extension counts with an old balance

**Found by** the tester of the watcher's restarts, a model.

**Symptom.** With 256 lies, funds for their extensions alone, and large requests delayed by 0.8 s, the watcher posted bonds and up to 34 lies became final.

**Cause.** A read of more than 256 ranges is split into concurrent queries. The account was in the last and smallest, so a round of extensions looked free.
The fix of [restart-forgets-paid-extensions](restart-forgets-paid-extensions.md) had added the counts to that read.

**Fix.** After a split read, `fetch_funding_state` reads the account again.

**Cost.** One more round trip from 128 lies on, or 64 with a backlog. The balance can then be newer than the counts, which underestimates the funds for one plan.

**Test.** `the_balance_is_no_older_than_the_rows_of_a_split_read`.
