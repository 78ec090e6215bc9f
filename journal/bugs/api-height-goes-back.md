# The JSON API's height fell

**Found by** a model that tested the clients.

**Symptom.** A reply had height 150, and the next one 55.

**Cause.** A failed lookup discarded the preliminary snapshot, and the older complete one was served again.

**Fix.** The preliminary snapshot stays until a newer one replaces it, and programs never get it.

**Test.** `no_height_falls_when_a_slow_lookup_fails`.
