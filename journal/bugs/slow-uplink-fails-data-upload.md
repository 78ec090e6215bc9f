# A data file could not be uploaded at 512 kbit/s

**Found by** the tester of declarations, a model.

**Cause.** A chunk of 1 MiB needs 16 s at that rate, and every attempt ended after 15 s.

**Fix.** A chunk's timeout doubles after each timeout, up to 120 s, and starts from the latency of the latest accepted chunk. A fixed 120 s would
let each silent validator cost that much.

**Cost.** The first chunk on such a link is sent more than once. If four validators are silent, the upload fails after 225 s instead of 60 s.

**Test.** `slow_links::a_data_chunk_gets_a_reply_that_takes_longer_than_the_first_timeout`.
