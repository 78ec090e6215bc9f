# A segment certificate let a lie become final beside a watcher of 0.4.0

- **Found by:** The tester of bonds, a model.
- **Symptom:** A decoy with the right payout was eliminated by a replay, and the false payout that then led became final.
- **Cause:** The certificate refuted the old watcher's trace, whose hashes are of machine version 2, before
  [rule C11](old-watch-cannot-challenge.md) saw it.
- **Fix:** C11 comes before the certificates.
- **Rejected:** Comparing with every standing trace. Each false challenge would make old watchers pay for a replay.
- **Test:** `a_certificate_does_not_refute_the_challenge_of_a_watcher_of_version_2`.
