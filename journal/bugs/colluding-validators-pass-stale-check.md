# Two colluding validators passed the check for stale replies

**Found by** the tester of the clients, a model.

**Cause.** After a stale reply the client asked four other validators, and took the first greater height. A second faulty validator replied
first, with a state one block later.

**Fix.** The client takes the greatest height among f+1 verified replies, or among those of one second. It asks at least f+1 validators, except
within 20 s of its last comparison. A client that polls repeats samples of four, because all workers of a large network compare at once when the
ledger lags.

**Cost.** f+1 requests instead of four, with more than 12 validators.

**Test.** `heights::a_fast_reply_with_a_slightly_later_state_does_not_end_the_cross_check`.
