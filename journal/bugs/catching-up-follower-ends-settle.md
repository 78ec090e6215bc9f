# A node that was catching up refused valid credentials, and `settle` exited

**Found by** a model that tested the core.

**How it showed.** With `public_reads = false`, a follower with an empty disk replied `403 ... total 0.00`, and `settle` took it for a foreign service.

**Cause.** It judged the credential on its executed state, however old, before it checked whether it serves queries.

**Fix.** Until it has caught up, it answers a credential that it cannot accept with 503.

**Test.** `a_node_that_is_catching_up_asks_an_unknown_account_to_retry`.
