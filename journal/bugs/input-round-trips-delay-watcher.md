# One round trip per large input delayed a watcher

**Found by** the tester of the watcher's fixes, a model. A regression of the fix of [claimed-inputs-blind-watcher](claimed-inputs-blind-watcher.md).

**Symptom.** With a round trip of 100 ms, a watcher checked 9 short jobs a second if their inputs had 513 bytes. It spent its funds on extensions,
and a lie became final.

**Cause.** Each execution read its own input while it held a core. A window allows an earlier job only its execution time (C6).

**Fix.** A task downloads the inputs in the order of the queue, at most two groups ahead. A group has about 1 MiB and at most 512 jobs.
A started job whose group has failed or takes over a second also reads its own input, so other jobs' inputs cannot block it.

**Rejected.** A higher limit for small inputs. It only moves the threshold, and lets an owner lengthen every poll.

**Cost.** About 2 MiB of memory, and up to 64 MiB if small inputs precede large ones. The first job of each batch and of each program still
waits for a round trip on its core.

**Test.** `the_inputs_of_queued_jobs_share_requests`.
