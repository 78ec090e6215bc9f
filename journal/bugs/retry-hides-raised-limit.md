# A retry hid a raised aggregate limit

- **Found by:** A model that tested the new payment code.
- **Symptom:** A retry with its night's limit of 100.00 paid nothing, with status 0, although a night between the two had paid under 500.00.
- **Cause:** The search for a raised limit began after the retry.
- **Fix:** It begins after the event's first batch that has the job's limit.
- **Test:** `a_retry_hides_no_raised_limit_from_an_export`.
