# The activation of version 7 lost a last extension, and indexed no row of version 6

**Found by** a model that tested the upgrade, from the code. The tests below reproduced each case on the ledger; none was run on a network.

**Symptom.**

- A saved 16th extension became obsolete. If its sender was dead, the lie became final after the grace period.
- A challenge that had become void under version 6, as a job's fifth claim or later, did not keep the lie from settling as unverified.
- A watcher that drained after the activation got its bond back although it had executed a job and not yet claimed it.

**Cause.** The postponement changed only deadlines. The migration already handled the first case.

**Fix.** It gives a job with 15 extensions its whole replay, and adds void claims and executed leases to their indexes.

**Cost.** The 16th extension of such a job is free. A job with a void claim has all its claims read once. A drain in the few blocks before the postponement reaches a job still behaves as under version 6.

**Tests.** `a_last_extension_that_the_activation_makes_obsolete_still_buys_its_replay`, `a_void_challenge_of_version_6_is_replayed_after_any_number_of_earlier_claims`,
`a_drain_after_the_activation_keeps_the_bond_for_a_lease_of_version_6`.
