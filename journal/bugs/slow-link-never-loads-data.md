# A data file never arrived at 10 Mbit/s

**Found by** a model that tested the workers.

**Symptom.** An executor received 111 MiB without completing one chunk.

**Cause.** Hedged copies shared the link until all reached a fixed timeout.

**Fix.** Replies that arrive at 64 KiB/s are not hedged, and progress extends the timeout up to eightfold.

**Cost, and what remains.** A Byzantine validator can delay a chunk by 15 s instead of 1 s, and then ranks last for a minute. A failed download still starts again.

**Test.** `slow_links::a_chunk_that_is_arriving_is_requested_once`.
