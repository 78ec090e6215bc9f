# Executors' leases took the funds that their account needed as a verifier

**Found by** the tester of workers, a model.

**Symptom.** Two parties executed each other's batches and verified their own. All bonds were on executors' claims, and nothing settled.

**Cause.** The scheduler leased in the block that freed the funds, so it always preceded the account's watcher.

**Fix.** A confirmation no longer waits for funds: see [two-verifiers-bond-deadlock](two-verifiers-bond-deadlock.md). A challenge still
does, and could starve in the same way. So when a watcher's lease is late and its account lacks the bond, leases and confirmations leave
that bond in the balance until the lease expires.

**Cost.** The ledger cannot tell a watcher that waits for funds from a dead one. Either keeps one bond from the account's executors until then.

**Tests.** `waiting_jobs::accounts_that_execute_each_others_batches_verify_their_own` and
`a_verifiers_leases_leave_it_the_bond_for_a_challenge`.
