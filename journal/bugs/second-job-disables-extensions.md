# A second job stopped all extensions of a small watcher

**Found by** the tester of the core, a model.

**Symptom.** A policyholder's watcher had one thread and selected one beneficiary. The owner added a tiny job for that beneficiary, and
a lie on the slow job became final.

**Cause.** A watcher with fewer threads than both `watch_cores` and its backlog extended nothing, so that it would not pay for a whole night.

**Fix.** It extends one due job per thread, the highest limits first.

**Cost.** A small watcher that selects a whole night now pays for some extensions. It still protects only as many slow jobs as it has
threads; the guarantee needs `watch_cores`.

**Test.** `extensions_need_enough_cores_and_leave_funds_for_a_challenge`, whose case with too few cores expected no extension.
