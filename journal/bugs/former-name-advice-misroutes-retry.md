# The refusal of a former name could advise the wrong event

**Found by** the tester of event names and operator fixes, a model.

**Symptom.** After two batches had swapped names, following the advice paid a retry again.

**Cause.** The message assumed that the batches that had left the name were the retry's original.

**Fix.** It advises the original, or that batch's current name.

**Cost.** None.

**Test.** `no_batch_joins_a_name_that_its_last_batch_has_left`.
