# `settle` refused watchers that had just been upgraded

**Found by** a model that tested an upgrade. Right after the activation of protocol 7, `settle` said that the watchers run machine version 4. Two seconds later it passed.

**Cause.** The ledger knows a watcher's version from its last registration, and the restarted ones had not registered yet.

**Fix.** The submission waits 32 blocks for an outdated watcher, as it did for a suspended one.

**Cost.** A true refusal takes that long. **Test.** `a_submission_waits_for_an_upgraded_watcher_to_register`.
