# The dashboard was green for a held unverified job, and for a released failure

**Found by** a model that tested the clients and connectors.

**How it showed.** A batch whose only job had failed unverified was "settled" after `payment hold`, and after `payment release --unverified`.

**Cause.** The blocker read only the payment state, which was `held`. The check for failures read the display status, which stays `unverified`.

**Fix.** Both read the job itself. An unverified job blocks its batch while it is undecided or held.

**Cost.** A batch stays "blocked" for as long as it holds an unverified job.

**Test.** `an_unverified_failure_is_blocked_while_held_and_failed_once_released`.
