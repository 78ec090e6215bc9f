# A worker that was draining at an activation never claimed

**Found by** the tester of operator tools, a model.

**Symptom.** The executor finished its job, then neither claimed nor exited.

**Cause.** One field both requested the renewal of the registration and withheld claims. A draining worker does not renew.

**Fix.** Claims wait only for the end of the first registration, which checks the machine version.

**Cost.** None.

**Test.** `draining_worker_claims_after_an_activation`.
