# A listed payment without a status ended as paid

**Found by** a model that tested the clients.

**Symptom.** A transaction with `AC04` and no `TxSts` was `paid` after its file's `ACSC`.

**Cause.** It inherited `PART`, which counted as an acceptance.

**Fix.** A transaction that inherits `PART`, or has only a reason, is a conflict.

**Test.** `a_paid_file_omits_a_payment_with_any_kind_of_single_rejection`.
