# A saved release failed with the error of a plain read

**Found by** the tester of clients' requests, a model.

**Symptom.** If the link failed after the receipt, `payment release --duplicate` printed the same error as if nothing had been sent. The next export paid the job again.

**Cause.** Reads for the summary follow the write, and their errors were returned unchanged. So were those after a batch's creation, an abort, a cancellation
and an operator's approval of rules, validators or an issuance. A hold has no such read, and exports and transfers already named their outcome.

**Fix.** Each such error says what is saved. Python raises `UnknownOutcomeError` if the validators were unavailable.
At first it did so for a damaged height file too, which no retry repairs. That raises `ConfigError` again.

**Cost.** Python raised `UnavailableError` there before.

**Tests.** `crates/client/tests/client/saved_writes.rs`. The operators' approvals have none.
