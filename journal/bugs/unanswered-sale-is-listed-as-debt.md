# An unanswered change of beneficiary was listed as a debt

- **Found by:** A model that tested the clients.
- **Symptom:** The former one owed 100.00 back, with nothing pending, while the correction was `ambiguous`.
- **Cause:** A correction replaced older results as soon as it had a payout.
- **Fix:** It replaces them once it is answered or applied. An approver still refuses their runs meanwhile.
- **Test:** `a_changed_beneficiary_makes_no_debt_before_its_answer`, and the payment model.
