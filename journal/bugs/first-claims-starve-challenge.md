# A verifier's first claims spend the bond reserved for its challenge

- **Found by:** The tester of the scheduler's fixes, a model.
- **Symptom:** A verifier with 12,000 never posted a bond of 10,100, and the lie became final. Each returning bond went to a first claim on a job without an executor.
- **Cause:** Only leases and confirmations respect the reserve (S8). An attempted fix released the slot of the unfunded challenge, which had stopped a watcher with one thread
  from making further claims.
- **Fix:** The reserve lists up to four claimed jobs, and a first claim must leave the bond of each that the verifier can still challenge (S8).
  Such a job is leased before its owner's first claims, which would otherwise hold the watcher until the reserve ends.
- **Failed attempt:** Undoing the slot's release helped only a verifier with no more threads than unfunded jobs.
- **Rejected:** Making first claims leave the whole reserve. It outlasts the challenge, and may be for a first claim itself.
- **Cost:** First claims wait for the challenge. Each reads the reserve and up to four jobs.
- **Tests:** `a_verifiers_first_claims_leave_it_the_bond_for_a_challenge`, `a_deferred_challenge_precedes_its_owners_first_claims_which_then_continue`.
