# Any account could shorten windows at the activation

**Found by** a tester, a model, as a lead from reading the code.

**Symptom.** In the ledger's tests, a watcher that declares its cores before version 4 activates sets `watch_cores` to that number,
without a deposit. A larger value shortens the window of every later job.

**Cause.** The migration summed self-declared cores, so that a night would not become slower.

**Fix.** A chain that goes from version 3 to 5 gets the default. The activation of version 4 alone must stay as in release 0.4.0, and a
chain that has passed it keeps its value, because the ledger cannot tell whether that is true. The upgrade steps say to check it.

**Cost.** Validators must set `watch_cores` after the upgrade, or a large night takes days.

**Test.** `declared_cores_do_not_set_watch_cores_at_the_activation_of_version_5`.
