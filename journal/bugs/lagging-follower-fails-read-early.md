# A read through a node that was briefly behind failed after 2 s

**Found by** a model that tested the core.

**Symptom.** With one URL and a height file that another process had raised, a command failed after 2 s instead of 20 s.

**Cause.** A valid reply below the client's height counted as invalid, so that node was not asked again.

**Fix.** Commands and Python repeat the request every second until the timeout, as for a node that is starting.

**Test.** `a_read_waits_for_validators_that_are_behind`.
