# A late release overrode later decisions

- **Found by:** The known-bugs tester, a model.
- **Symptom:** A stalled `release --duplicate` arrived after a hold and a plain release, and the job was paid twice.
- **Cause:** The ledger refused a late release only if the current decision was a hold.
- **Fix:** Under protocol version 5 it refuses a release if any different decision is newer than the state that it
  observed. A late hold still applies: it moves no money, and an urgent one must not fail for a stale read.
- **Cost:** Of two different releases in flight, the second fails and must be repeated.
- **Test:** `a_late_release_overrides_no_later_decision`.
