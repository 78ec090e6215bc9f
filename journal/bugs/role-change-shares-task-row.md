# A key that changed its role shared one task row between two runs

**Found by** the tester of halts, a model, as the version 4 form of a split between releases.

**Symptom.** A watcher's released run outlasts its registration. Its key could then lease the same job as an executor, or for another
verifier, and the end of either run deleted the other's task.

**Fix.** Under version 5, no worker gets a job for which its key already has a task (S1). Refusing the registration instead would need
a scan of the key's tasks, and would keep an operator from reusing a key for as long as any job waits. A pair of runs from before the
activation needs no migration: the one that loses its task becomes late, and is leased again.

**Cost.** If that key is the only executor, the job opens to its verifiers.

**Test.** `waiting_jobs::a_key_that_changes_its_role_or_account_gets_no_second_run_of_a_job`.
