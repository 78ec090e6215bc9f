# One request could hold the mempool's lock for 1,024 checks

**Found by** the tester of consensus, a model, by reading.

**Symptom.** Only the unit test shows it. Under 32 clients that repeated 1,024 costly declarations, four validators on a busy
machine made 49 blocks in 20 s, with gaps of at most 0.6 s, before and after the fix.

**Cause.** If a block executed during a request's checks, the admission repeated all of them under the lock.

**Fix.** It passes the lock to waiting threads after about 1 ms of checks, and continues on the state that it then finds.

**Rejected.** Admitting by the older verdict: a challenge's lane must be current (T3).

**Cost.** The transactions of one request can be admitted at different heights.

**Test.** `an_admission_repeats_a_bounded_part_of_its_checks_under_one_lock`.
