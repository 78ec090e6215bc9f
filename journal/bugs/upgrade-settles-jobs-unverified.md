# An upgrade from 0.3.0 settles some jobs as unverified beside an idle watcher

**Found by** a model that tested the operator's tools. **Open**, and also in 0.4.0.

**How it showed.** The verifier's account also ran an executor, as 0.3.0 allows. Its four claimed jobs settled as unverified at their ordinary
window, and the run omitted them. No payout was wrong.

**Cause.** The migration sets `is_self_verified`, but leaves the verifier's run as claimed. So no watcher is asked and the window does not wait.

**Fixes considered, neither tried.**

- Replay those jobs. They can be most of a night, which the validators could not execute before the cut-off, and an unsettled job cannot be released.
- Queue the verifier's run again. An account has one claim per job (C4), so its watcher could neither confirm nor challenge. This needs an exception
  to C4 under protocol version 5, and is the one to try.

**Test.** `the_claim_of_a_verifiers_executor_awaits_a_check_after_the_upgrade`, expected to fail.
