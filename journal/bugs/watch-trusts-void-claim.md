# `gerdt watch` trusted a right claim that no longer stood

**Found by** a model that read the code as a hostile owner.

**Symptom.** A verifier's watcher challenged a lie, and was then barred for another job, which made that challenge void. A funded `gerdt watch`
of the same account sent no claim and no extension, so the lie could settle as unverified. The same held if another key of the account lost a right claim on purpose.

**Cause.** It took its account's first claim on the right trace for protection (P1), whether or not that claim stood.

**Fix.** Only a standing claim protects. After a void claim it claims again (W3), and after an eliminated one it buys the replay.

**The first fix kept no reserve** for a job on which another key of the account stood, and reported it as covered. On a devnet with just the printed
`needed funds`, all 24 lies settled as unverified once that key was barred. Now only the watcher's own signature releases a reserve.

**Tests.** `a_right_claim_of_the_account_that_no_longer_stands_does_not_protect_its_job` and
`a_job_needs_a_reserve_although_another_key_of_the_account_has_challenged_it`.
