# A watcher extends the window of an eliminated lie

**Found by** a model that tested the watcher's reserves.

**Symptom.** After another watcher had won the game, one with a deferred claim paid 100.77 and forced a replay of the right trace.

**Cause.** Only its own claim ended a pending one, and only a new claim caused a comparison.

**Fix.** An elimination causes a comparison too, and a pending claim ends when no differing trace stands.

**Cost.** One read after each elimination.

**Test.** `a_deferred_claim_ends_when_the_lie_is_eliminated`.
