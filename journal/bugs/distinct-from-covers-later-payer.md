# A `--distinct-from` covered an older attempt that paid later

- **Found by:** The tester of sheets and declarations, a model. A remainder of [distinct-from-hides-older-payer](distinct-from-hides-older-payer.md).
- **Symptom:** A flood's retry was named as distinct from a storm. The flood's first attempt then paid, and the retry paid again.
- **Cause:** The statement covers all older batches without a name, but the declaration listed only those that had paid.
- **Fix:** It also lists those that can still pay one of its jobs, with or without a run.
- **Cost:** The declaration reads their jobs.
- **Test:** `a_first_name_lists_an_older_batch_that_can_pay_later`.
