# A forged index row used another policy's limit

- **Found by:** The model that wrote the checks of runs.
- **Symptom:** An approved run of a stolen key left another policy unpaid.
- **Cause:** Totals trusted the index, and an approver cannot list a run's rows without reading all of it.
- **Fix:** Before a total cuts a job, the [policy's account](../policy-account.md) compares each row with its payment and its job. An approver also demands full chunks, by which a position finds its payment.
- **Test:** `a_payment_uses_only_the_limit_of_its_own_policy`.
