# A payment that was rejected as a duplicate was shown as paid

**Found by** a model that tested payments.

**Symptom.** A report with `PART` rejected one of two equal payments with `AM05`, and a later `ACSC` made it `paid`.

**Cause.** A duplicate's rejection was always recorded as an acceptance, and a rejection that awaited its confirmation not at all.

**Fix.** Unless its report refuses the whole file, such a rejection is a conflict.

**Test.** `a_paid_file_omits_a_payment_with_any_kind_of_single_rejection`.
