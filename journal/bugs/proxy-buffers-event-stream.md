# Behind nginx the event stream was silent

**Found by** a model that tested the setups of public reports.

**Symptom.** No byte arrived in 30 s.

**Cause.** nginx buffers a reply by default.

**Fix.** The stream has the header `X-Accel-Buffering: no`.

**Test.** `a_late_batch_and_an_outage_reach_the_command_and_the_stream`.
