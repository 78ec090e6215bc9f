# The placeholders of a cancellation got windows of days

- **Found by:** The tester of export tickets and late closes, a model.
- **Symptom:** After `watch_cores` fell, a cancelled batch stayed unsettled for 3 days, although its jobs were final after minutes.
- **Cause:** A placeholder is exempt from the refusal of a late close, but its deadline counted the owner's whole queue.
- **Fix:** Since version 5, its deadline at admission is at most a day away.
- **Rejected:** Omitting the queue. After any cancellation, a `gerdt watch` with busy cores could then pay for an extension of each placeholder.
- **Cost:** Such a batch can still take a day to settle, as any batch can without `--allow-late-close`.
- **Test:** `a_placeholder_closes_within_a_day`.
