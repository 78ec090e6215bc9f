# A leader was skipped as silent just after it had connected

**Found by** an existing simulation test, after other fixes had changed its schedule.

**Symptom.** With f validators killed, one survivor refused a running leader's view, which cost a notarization timeout: 2,413 ms against a
limit of 850.

**Cause.** The two had only just connected, so the leader's earlier messages had not arrived. The leader monitor took it for lagging, and
the library for silent since the start.

**Fix.** The monitor does not count views that began without a connection. That alone changed nothing, because of the library's rule. The
engine now also receives one verified certificate in the name of each disconnected peer, which leaves those peers to the monitor.

**Test.** `killed_leaders_cost_no_timeout_and_frozen_ones_cost_one`, unchanged.
