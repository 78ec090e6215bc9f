# Dead keys hid a running watcher from a verification deadline

**Found by** a model that tested disputes, as a lead from reading. It was reproduced in the ledger's tests only.

**Symptom.** A job settled as unverified if its verifier had eight dead keys, and its live one was suspended in the deadline's block.

**Cause.** C12 looked for a recent registration among the first eight keys only.

**Fix.** The ledger keeps each account's latest registration of a watcher.

**Cost.** One write per registration. A watcher that has just drained can postpone a deadline once. Protocol version 7.

**Test.** `no_number_of_dead_keys_hides_a_suspended_watcher_from_a_deadline`.
