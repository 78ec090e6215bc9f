# A hold succeeded although a retry's run paid the job

**Found by** a model that tested payments, and a model that checked recorded histories.

**Symptom.** `payment hold` printed success, and the retry's file then paid the job.

**Cause.** The hold refused only the display state `exported`, and the approver did not look at holds.

**Fix.** A hold fails if any run of the same or a newer version covers the key, unless the job has a question or a rest. An approval fails for a held key.

**Test.** `a_hold_fails_if_a_retry_or_a_correction_has_paid_its_key` and `a_hold_in_another_batch_stops_the_approval_of_its_key`.
