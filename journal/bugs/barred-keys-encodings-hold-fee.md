# The encodings of a verifier's barred keys held its fee, and hid later ones

**Found by** a model that tested disputes, as a lead from reading. It was reproduced in the ledger's tests only.

**Symptom.** A verifier's second key stored the result, but the fee waited for the barred key's pending encoding. After 24 barred keys the ledger no longer saw the right one.

**Cause.** Readers assumed one encoding per account, and a verifier claims again after each conviction.

**Fix.** Its new commitment replaces the earlier one (R1). Protocol version 7.

**Test.** `the_encodings_of_barred_keys_neither_hold_the_fee_nor_hide_the_next_keys`. The model checker and the random adversary check the assumption after every block.
