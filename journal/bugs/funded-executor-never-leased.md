# Funding an executor did not restart the queue

**Found by** the tester of workers, a model.

**Symptom.** Jobs stayed queued beside an idle executor whose account had just received a million.

**Cause.** A default owner's queue was visited only when it or a worker changed. An unserved job set no timer, and a credit changes neither.

**Fix.** Every walk that passes over a job is repeated after 4 blocks: see [sibling-deposits-stall-queue](sibling-deposits-stall-queue.md).
The activation of version 5 visits every waiting queue once. Waking the queue on each credit was rejected, because every transfer and
refund would have to look up the account's workers.

**Cost.** An owner with an unfundable job beside an idle executor costs a walk every 4 blocks until the job is leased or aborted.

**Test.** `waiting_jobs::a_credit_to_an_executors_account_restarts_the_queue`.
