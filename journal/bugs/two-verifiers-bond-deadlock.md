# Two verifiers deadlocked on their bonds

**Found by** the tester of workers, a model.

**Symptom.** Each verifier had funds for two bonds and spent them on different jobs. Nothing settled until the verification deadline.

**Cause.** A bond returns at finality, which needs every verifier's claim, which needed a bond. Each account held funds while it waited
for another's. [mutual-verifiers-deadlock](mutual-verifiers-deadlock.md) and
[unfunded-claims-block-verifier](unfunded-claims-block-verifier.md) have the same cause.

**Fix.** Under protocol version 5, a verifier whose balance is below the bond confirms the undisputed leading trace without one (S8).
An honest job then needs no verifier's funds, so no cycle can form. A funded verifier posts its bond as before. An unbonded confirmation
that is eliminated [still loses its bond](unbonded-confirmation-is-free.md), and the other losers' replay shares pay for its replay.

This gives a lazy verifier nothing new. A claim after the window's deadline and after the other verifiers' settles the job in the same
block, so it never had anything at stake.

**Rejected.**

- Admitting a short verifier's claims in job order. Two verifiers' orders differ across owners and after a late lease, and the slowest
  job would hold up all others.
- Reserving every verifier's bond with the executor's lease. A verifier without funds would stop execution, and bonds would be locked
  for twice as long.
- Waiving the bond only after the window's deadline. The watcher's leases would be late meanwhile, and it would be suspended.

**A gap in the first version.** Bonds could take a balance to exactly zero. Two suspended watchers then could not pay for their
registrations, and the deadlock was back. Leases and confirmations now leave the minimum fee for 1 MiB.

**Cost.** A settlement reads each verifier's claim, and a
confirmation makes three more reads. An account with a watcher needs 10.24 more for the same leases.

**Tests.** `waiting_jobs::two_verifiers_whose_bonds_are_on_different_jobs_verify_both`,
`only_a_verifiers_confirmation_of_an_undisputed_trace_needs_no_bond`,
`a_false_confirmation_loses_a_whole_bond_whatever_the_account_has` and
`leases_and_confirmations_leave_a_watcher_the_fee_of_its_registration`.
