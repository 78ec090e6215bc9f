# A client of 0.6.0 logged each new event again

**Found by** a model that tested the fixes of bank replies and of the dashboard, before their release.

**Symptom.** On a shared log, one settlement was delivered under two ids.

**Cause.** The id's new suffix was stored in the field by which that release recognizes an event.

**Fix.** The log stores the suffix in a field of its own.

**Test.** `ids_differ_between_chains_and_those_of_an_earlier_release_stay`.
