# `settle` missed its cutoff after its clock was corrected

**Found by** a model that tested the core with wrong clocks.

**Symptom.** With a clock that started an hour slow, it was still waiting 30 s after the cutoff.

**Cause.** The deadline became a duration of the monotonic clock once.

**Fix.** Each second it compares the deadline with the wall clock and with the latest certified header. That is one more query a second.

**Test.** `a_cutoff_passes_when_the_ledgers_clock_does`.
