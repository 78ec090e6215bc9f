# An executor that refuted a verifier's earlier lie got no upload task

- **Found by:** The tester of rivals, a model. Release 0.4.0 has it.
- **Symptom:** The executor was cut off until its lease was late. The only verifier claimed first, with a false trace that had the right
  result, and withheld that result. The executor returned and won. Three upload periods later nothing was stored, and the fee was unpaid.
- **Cause:** The executor became the second uploader of the verifier's encoding, without a task, and R8 leased the job only to the liar.
  [The earlier fix](winning-executor-gets-no-fee.md) gave the task only to a lease holder that follows another lease holder.
- **Fix:** Under protocol version 5, the first lease holder's claim also gets the task if it follows another party's claim.
- **Cost:** One scan of the job's encodings per such claim. Two workers can upload the same shards.
- **Test:** `an_executor_uploads_the_encoding_that_a_lying_verifier_has_committed_to_and_withholds`.
