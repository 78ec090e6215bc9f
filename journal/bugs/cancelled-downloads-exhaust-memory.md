# Cancelled downloads exhausted a validator's memory

**Found by** the tester of consensus, a model.

**Symptom.** A client without a key closed each download after 0.2 s. The validator grew by 140 MiB a second.

**Cause.** Each storage request ran in a task that outlived its connection. No limit counted that task if its body was small.

**Fix.** On every storage route, cancelling a request of up to 80 KiB cancels its task, and its disk work unless that has started. The memory budget bounds larger ones.

**Cost.** A small upload whose client stops waiting may have to be repeated.

**Test.** `cancelled_downloads_leave_the_queue`.
