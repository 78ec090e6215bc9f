# A repaid additional payment was never recoverable

**Found by** a model that tested payments.

**Symptom.** A rejected payment to a changed beneficiary was repaid and then booked. The second 100.00 was in no list.

**Cause.** Nothing compared an additional job's instructions with its payout.

**Fix.** Every instruction counts in its beneficiary's balance, also for the approver.

**Test.** `a_repaid_payment_to_a_further_beneficiary_is_recoverable_once_both_are_booked`.
