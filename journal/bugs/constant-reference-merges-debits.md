# Two debits with the reference `NOT PROVIDED` counted as one

**Found by** a model that tested the clients.

**Symptom.** After the return of one copy, the payment was repeated.

**Cause.** Only two exact spellings were placeholders.

**Fix.** References are compared with the usual placeholders without punctuation, and zeros are one. Any other constant reference has the bytes of a true one.

**Test.** `two_debits_without_a_true_reference_are_not_one`.
