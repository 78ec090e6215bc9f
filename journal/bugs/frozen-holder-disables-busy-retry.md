# One frozen validator disabled the retry of busy holders

**Found by** the tester of the watcher's fixes, a model.

**Symptom.** With one of four validators frozen, up to 13 of 16 concurrent downloads of a 33 MB result failed.

**Cause.** The fix of [concurrent-downloads-fail](concurrent-downloads-fail.md) asked busy holders again only once no request was outstanding.
The request to the frozen one outlasted the 20 s for retries.

**Fix.** Each hedge may also go to the holders that were busy.

**Cost.** Up to one more request per second and busy holder.

**Test.** `a_busy_validator_is_asked_again_while_another_is_frozen`.
