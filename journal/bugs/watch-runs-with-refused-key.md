# `gerdt watch` ran on with a key whose claims the ledger refuses

**Found by** a model that read the code as a hostile owner.

**Symptom.** With a barred key, or an enrolled one whose enroller had lost its role, it reported jobs as covered. The ledger refuses a barred key's
claim on a job that its account verifies, and every transaction of such an enrolled key. So a lie on a covered job could become final.

**Cause.** It checked only the key's row in `Authorizations`, which both keys keep.

**Fix.** It exits with a barred key, and with any enrolled key, which can only be an executor.

**Tests.** `a_watcher_stops_when_its_key_is_barred` and `a_watcher_does_not_start_with_an_enrolled_key`.
