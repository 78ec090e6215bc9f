# A restarted watcher reserved extensions that it had paid

**Found by** a model that tested the independent watcher.

**Symptom.** A watcher with 206 extended two lies, which costs 201.53. After a restart, one became final with 38.68 unspent.

**Cause.** The budget, new in 78f789c, counted a job's extensions in memory only.

**Fix.** Each spending plan reads the ledger's counts with the balance, for every lie and for the 128 due unexecuted jobs with the highest limits.

**Cost.** One more row per such job and plan. Further unexecuted jobs keep the count in memory, so after a restart their next price can be underestimated.

**Test.** `a_restart_reserves_only_the_remaining_extensions`.
