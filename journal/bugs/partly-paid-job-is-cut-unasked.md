# The rest of a partly paid job was cut without a question

- **Found by:** A model that tested payments.
- **Symptom:** A job of 300.00 was declared `partly_paid` with 50.00. Another insurer's payment, or a limit inherited through a later declaration, then cut the rest of 250.00 to 50.00 or 100.00, with status 0.
- **Cause:** Both questions about limits stood among those about duplicates, which only an unpaid job has. The payment model exempted every job with a payment too.
- **Fix:** They apply to any rest that a limit cuts. A paid job has the question about sharing only if its rest has room without the unconfirmed payers, and that about inheritance only if a part of its payment has come back.
- **Rejected:** Asking about every cut rest. Another payer's later night would reopen each old job that its own payer's payments had cut.
- **Cost:** No further reads. A job that 0.6.0 has cut for another payer's payments is now `ambiguous` until the owner answers.
- **Tests:** `another_payer_cuts_the_rest_of_a_paid_job_only_after_a_confirmation`, `a_limit_from_a_later_declaration_cuts_no_rest_of_a_paid_job_without_a_question`, `a_rest_that_has_no_room_without_a_later_payer_raises_no_question`, and the [payment model](../payment-model.md#confirmations).
