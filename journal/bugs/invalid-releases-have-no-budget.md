# Validators check any number of invalid `ReleaseSlots`

**Found by** a model, while fixing [the held `claim` watermark](invalid-releases-hold-claim-watermark.md).

**Symptom.** A leader's checks of 64 invalid declines with 1,024 distinct ids each exceed the budget for refusals. By calculation, a
full lane takes about 4 million reads, or seconds, in each pass until a block removes them. It was not measured on a network.

**Cause.** The `claim` lane has no budget for refusals, because an unchecked entry would hold every lease deadline.

**Possible fix.** Limit the total of the ids in a worker's pending releases at admission.

**Fix.** Only the first job decides whether a release or return is valid, so a refusal reads one lease.

**Test.** `the_refusal_of_a_return_reads_only_its_first_job`.
