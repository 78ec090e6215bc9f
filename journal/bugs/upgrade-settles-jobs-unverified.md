# An upgrade from 0.3.0 settled some jobs as unverified beside an idle watcher

**Found by** a model that tested the operator's tools. It is also in 0.4.0.

**How it showed.** The verifier's account also ran an executor, as 0.3.0 allows. Its four claimed jobs settled as unverified at their ordinary
window, and the run omitted them. No payout was wrong.

**Cause.** The migration set `is_self_verified`, but left the verifier's run as claimed. So no watcher was asked and the window did not wait.

**Fix.** A migration to version 5 queues the verifier's run again. As an exception to C4, a registered watcher of that account may add a second
claim, which confirms or challenges the first. Anyone can resend the executor's claim, so it stays a duplicate. The client no longer decides a
claim's outcome by another worker's claim from version 3.

**Rejected without a trial.** Replays: such jobs can be most of a night. New leases: the chain may have no other executor.

**Cost.** One execution and one bond for each such job, whose record no longer shows a lease. A chain that activates version 4 first keeps the
released behaviour.

**Tests.** The three `*_after_the_upgrade` in the ledger's `scheduler_migration.rs`, and `a_version_3_claim_of_its_executor_does_not_decide_a_watchers_challenge`.
