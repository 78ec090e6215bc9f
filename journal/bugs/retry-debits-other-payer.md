# A retry with another payer debited that account without a question

**Found by** a model that tested payments.

**Symptom.** A retry without the column drew an insurer's 900.00 from the exchange's account.

**Cause.** Results agreed whatever their payers were.

**Fix.** A job with something due is ambiguous if its payer or policy differs from that of the first job that it repeats, even one without a result.

**Test.** `a_retry_with_another_payer_or_limit_stops_even_if_its_original_is_stuck`.
