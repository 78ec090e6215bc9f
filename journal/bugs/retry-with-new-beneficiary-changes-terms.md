# A retry with another beneficiary changed the payer and the limit

- **Found by:** A model that tested the clients.
- **Symptom:** It paid 900.00 from another insurer, without a question.
- **Cause:** Terms were compared only among jobs of one beneficiary.
- **Fix:** They are compared with the first job of the version, until the beneficiary has a payment.
- **Test:** `a_retry_with_another_beneficiary_changes_no_terms`, and the payment model.
