# Another payer's job with the same id was cut without a question

- **Found by:** A model that tested the clients.
- **Symptom:** It got nothing of 500.00 under the first payer's limit.
- **Cause:** That of [retry-with-new-beneficiary-changes-terms](retry-with-new-beneficiary-changes-terms.md).
- **Fix:** The export asks about the changed terms, and advises another event for another job.
- **Test:** `a_retry_with_another_beneficiary_changes_no_terms`.
