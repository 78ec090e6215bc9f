# An import listed a recovered overpayment as "to pay in a new run"

**Found by** a model that tested the clients.

**Symptom.** A payment that was corrected to 0.00 and declared recovered was listed so, although no export pays it.

**Cause.** The list has every released payment, and its label promised more.

**Fix.** The label is "released, for a new run if still owed". Only the export decides what is owed; the import would have to read each event's batches for that.

**Test.** The command's test in `bank_replies.rs` checks the label.
