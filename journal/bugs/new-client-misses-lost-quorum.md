# A new client did not log a lost quorum

**Found by** a model that tested the clients.

**Symptom.** With a new height file and an old log, an outage had no event.

**Cause.** The loss had height 0, so the log took it for an overtaken observation.

**Fix.** A process starts from the log's height. Using the log's current height for every loss would let a cut-off process and a connected one log losses and returns in turn for ever.

**Test.** `a_late_batch_and_an_outage_reach_the_command_and_the_stream`.
