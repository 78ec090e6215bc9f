# A follower that had fallen behind still reported `following`

**Found by** a model that read the follower's code.

**Symptom.** The guide tells a joining validator's operator to wait for that word, but only `/readyz` showed the lag.

**Cause.** After its first catch-up, the state depended only on the survey.

**Fix.** Each survey that finds it behind reports `not voting: lags behind its peers`.

**Test.** `a_follower_that_has_fallen_behind_does_not_report_following`.
