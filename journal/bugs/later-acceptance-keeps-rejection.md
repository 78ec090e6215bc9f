# A payment that the bank accepted after its rejection was paid again

**Found by** a model that tested the clients.

**Symptom.** A second copy's `ACSP` for a rejected payment left it `rejected`.

**Cause.** An acceptance had no date and no effect on a rejection.

**Fix.** Its own acceptance of a later day is a conflict, and so is any acceptance beside a duplicate's rejection. Other returns of such a file need a declaration.

**Test.** `an_acceptance_that_may_follow_a_rejection_is_a_conflict`.
