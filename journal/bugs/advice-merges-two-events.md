# The advice for a wrong declaration merged two events

**Found by** the tester of that advice, a model.

**Symptom.** The error said to use one name "if the earlier --retry-of is true too". It was true, but the original's own declaration was wrong.
Two nights got one name, and the second was withheld as a duplicate.

**Cause.** The steps named the first original, but the condition was about the batch's own declaration.

**Fix.** The condition names the batch that would join the event.

**Cost.** One more read for that error.

**Replaced by** [a correction in one step](advice-omits-other-attempts.md), which lists no names.

**Test.** `a_correction_keeps_a_retry_with_its_original_that_has_paid`.
