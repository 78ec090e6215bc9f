# A hung validator blocked a worker's large start states

**Found by** the tester of replays, a model.

**Symptom.** A validator was paused while it received 600 MiB. Six other disputes got no start state within 40 s.

**Cause.** The fix of [a worker's memory](start-states-exceed-worker-memory.md) left one permit for large states, and an upload had only a total timeout: 266 s for 1 GiB.

**Fix.** Each chunk times out after 10 s. A cumulative minimum rate was rejected, because a fast start would still buy minutes.

**Cost.** A recipient that stalls for 10 s loses that supplier's attempt. Each later offer to it still holds the permit for 5 s.

**Test.** `an_upload_ends_soon_after_its_recipient_hangs`.
