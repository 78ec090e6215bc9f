# `gerdt watch` trusted a right claim that no longer stood

**Found by** a model that read the code as a hostile owner.

**Symptom.** A verifier's watcher challenged a lie, and was then barred for another job, which made that challenge void. A funded `gerdt watch`
of the same account sent no claim and no extension, so the lie could settle as unverified. The same held if another key of the account lost a right claim on purpose.

**Cause.** It took its account's first claim on the right trace for protection (P1), whether or not that claim stood.

**Fix.** Only a standing claim protects. After a void claim it claims again (W3), and after an eliminated one it buys the replay.

**Test.** `a_right_claim_of_the_account_that_no_longer_stands_does_not_protect_its_job`.
