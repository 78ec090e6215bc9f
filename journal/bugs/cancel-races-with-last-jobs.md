# `batch cancel` reported an unproven outcome for a batch that had just become complete

**Found by** a model that checked client histories, once.

**Cause.** Mempools refuse on the executed state, and the client explained the refusal from the certified one at once, as [an upload did](upload-fails-at-validator-change.md).

**Fix.** That refusal waits for certification too. A concurrent creation of a batch or a program is refused as a duplicate, which already waited.

**Test.** `a_cancellation_is_refused_only_once_the_complete_batch_can_be_read`.
