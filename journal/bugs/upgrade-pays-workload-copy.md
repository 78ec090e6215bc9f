# A file of built-in workloads that 0.5.0 had paid was paid again

- **Found by:** A model that tested the clients.
- **Symptom:** Under a new event it raised no question.
- **Cause:** A workload's input has its iteration count, which differs between the builds of the two releases.
- **Fix:** The lookup adds the key that the earlier build gives the same row.
- **Test:** `a_workload_that_an_earlier_release_has_paid_is_recognized`.
