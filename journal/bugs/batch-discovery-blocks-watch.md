# `gerdt watch` compared no claim while it read new batches

**Found by** a model that tested disputes.

**How it showed.** With a round trip of 100 ms, 100 tiny batches for other beneficiaries kept the watcher from challenging its only job.

**Cause.** One loop made two sequential requests for each new batch, and only then compared claims. It also read every batch that the
owner had ever created at each poll, and all specifications of a growing batch again.

**Fix.** Discovery is a task of its own. It follows the batch table from the last number that it has read, keeps only incomplete batches
open, and reads the unread index ranges of all of them in one concurrent read.

**Cost.** The watcher reads each new batch row of other owners once. A job's discovery still waits for the specifications of the jobs
that were admitted in the same poll interval.

**Test.** `new_batches_are_read_in_one_request_and_only_once`, which counted 101 requests before the fix.
