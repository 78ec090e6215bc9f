# Silent validators stopped a follower for 5 s each

**Found by** a model that tested the core.

**Symptom.** With 7 of 22 validators paused, a follower answered 503 for 28 s.

**Cause.** It tried its sources in the order of their list, and waited for each one's timeout.

**Fix.** It moves to the next one that has answered its latest survey. In the same experiment it stayed ready.
A Byzantine validator that answers surveys but withholds blocks still costs one timeout.

**Test.** `the_next_source_is_another_validator_that_has_answered_the_survey`.
