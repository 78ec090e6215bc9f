# A surplus approval failed if its change had just become certain

**Found by** a tester's lead, a model.

**Symptom.** `validator-set approve` exited 1 with "a retry is safe", although it succeeds a moment earlier or later.

**Cause.** The command checked for a certain change only before it sent the approval.

**Fix.** After `ApprovalsClosed` it reads the approved change, and succeeds if that is the proposed one.

**Cost.** That refusal waits up to 30 s for the proof.

**Test.** `a_surplus_approval_succeeds_if_its_change_becomes_certain_meanwhile`.
