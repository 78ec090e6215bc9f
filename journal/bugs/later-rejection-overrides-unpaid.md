# A rejection that was dated after the declaration `unpaid` made a repayment a debt

**Found by** a model that tested the fixes of bank replies and of the dashboard, before their release.

**Symptom.** The bank's report agreed with the declaration, and the payment became a conflict.

**Cause.** Rejections had been given their report's date, which counted as a later booking.

**Fix.** A later rejection contradicts only a declaration that something is paid.

**Test.** `a_later_rejection_contradicts_only_a_declaration_that_something_is_paid`.
