# Closing connections used up a worker's descriptors

**Found by** the maintainer of the listener, a model, as a test that failed under load.

**Symptom.** After 256 connections to its metrics port, an executor with 128 descriptors logged "Too many open files".

**Cause.** [An earlier fix](busy-connections-starve-accept.md) let 128 evicted connections close at once, also on a listener for 32.

**Fix.** At most half of the listener's limit may be closing. No cost is known.

**Test.** `an_executor_outlives_many_uploads_idle_connections_and_a_lack_of_descriptors`.
