# A corrected file with a further job got circular advice

**Found by** a model that worked a week as a user.

**Symptom.** `--corrects` advised `--event`, whose export advised `--corrects`, which was refused.

**Cause.** `payment declare` checked the ids even of a batch that was in the original's event already.

**Fix.** It checks them only if the batch joins another event. Within one, the further ids are paid either way.

**Test.** `the_advice_for_a_corrected_file_with_a_further_job_pays_both`.
